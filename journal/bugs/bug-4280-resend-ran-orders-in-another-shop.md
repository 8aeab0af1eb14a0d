# Bug 4280: `--lost-calls resend` ran one shop's orders in another

**Found by** a tester. Two shops that a restore had lost were deployed in the other order. Each got the other's orders, and one order was charged twice. If the old number was unused, `resend` said nothing, and a new key charged again.

**Cause.** [Kept calls](bug-4023-a-lost-order-could-only-be-paid-again.md) were known by their cell's number alone.

**Fix.** Each is kept with its cell's name and count. `resend` sends nothing to a number that stands for another cell or none, and logs why. The cell of that name gets 503 under any other number, until the calls are sent or discarded.

Signing the calls for the new number was no option, since a payment's id comes from the call's bytes. Failing the whole start would have stopped the cells that are sound.

**Tests.** `lost_calls_run_only_in_the_cell_that_they_were_for` and `a_cell_with_another_number_goes_on_once_its_lost_calls_are_discarded`.

**Cost.** A name in each kept row, and one more read whenever a cell is looked up.

**What is left.** Cells without names are told apart only by number. A call that was still open when its bridge stopped is sent again to its number, whichever cell has that.
