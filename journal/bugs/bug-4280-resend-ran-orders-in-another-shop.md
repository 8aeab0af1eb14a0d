# Bug 4280: `--lost-calls resend` ran one shop's orders in another

**Found by** a tester. Two shops that a restore had lost were deployed in the other order. Each got the other's orders, and one order was charged twice. If the old number was unused, `resend` said nothing, and a new key charged again.

**Cause.** [Kept calls](bug-4023-a-lost-order-could-only-be-paid-again.md) were known by their cell's number alone.

**Fix.** Each is kept with its cell's name and count. `resend` sends nothing to a number that stands for another cell or none, and logs why. The cell of that name gets 503 under any other number, until the calls are sent or discarded.

Signing the calls for the new number was no option, since a payment's id comes from the call's bytes. Failing the whole start would have stopped the cells that are sound.

**Tests.** `lost_calls_run_only_in_the_cell_that_they_were_for` and `a_cell_with_another_number_goes_on_once_its_lost_calls_are_discarded`.

**Cost.** A name in each kept row, and one more read whenever a cell is looked up.

**What is left.** Cells without names are told apart only by number. A call that was still open when its bridge stopped is sent again to its number, whichever cell has that.

## Open calls, and cells without names

An open call is now stored with its cell's identity. Before it is sent again, after a start or a timeout, the bridge reads which cell has its number. If that is another, the call gets 502, and is kept as a lost one. Nothing is signed for a cell meanwhile, since the client sends given-up calls along with a later one.

A cell without a name is known by the time of its creation. One that was created again cannot be matched with a lost one, so its calls need `--lost-calls resend-by-number`.

**Tests.** The two `an_open_call_does_not_run_in_a_cell_that_has_taken_its_number…`, and `lost_calls_go_to_a_new_cell_without_a_name_only_if_the_owner_says_that_its_number_is_right`.

**Cost.** An open call is about 20 bytes longer. Calls that are sent again share one more read. Version 18 cannot read a store in which this one has left calls open.

**What is left.** The pool repeats a call by itself until its timeout, and other clients never check. Only the chain can end that, if a call names its cell's identity. That changes the bytes of every call, and was not tried. `a_call_that_is_on_its_way_does_not_run_in_a_cell_that_has_taken_its_number` is expected to fail.

## Ending it on the chain

A restored subnet now gives no lost number to another cell, so no client has to check. [The decision](../numbers-after-a-restore.md) has the options. The bridge's check of open calls is deleted, and so is the owner's second word for cells without names. An open call whose cell is missing is kept as a lost one.

**Tests.** `lost_numbers::`, `a_lost_shops_paid_order_comes_back_without_a_second_charge`, and the test above, which now passes.

**What is left.** [Two names can pick one number](bug-4660-two-names-pick-one-number.md). Disks that go back to snapshots are [bug 4003](bug-4003-a-copied-folder-gave-a-name-two-cells.md) until `tess realign` is run, except from the folder that deployed the lost cells.
