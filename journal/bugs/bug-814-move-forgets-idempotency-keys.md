# Bug 814: a move forgot the bridge's idempotency keys, so a repeat ordered twice

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** The same bridge, folder and key placed and charged a second order for a repeated request.

**Cause.** The store is kept under the network's id, and the bridge silently began an empty one.

**Fix.** The bridge also opens its key's stores of other networks. It gives a kept answer if the cell's lineage has that network, and the call ended by the export's height. A call that was left open, or ended later, gets 502. See [the decision on identity](../moves-identity.md).

**Test.** `a_key_keeps_its_answer_through_two_moves_unless_its_call_may_not_have_been_carried`, and as a guard `a_key_is_new_on_a_network_to_which_its_tenant_has_not_moved`.

**Cost.** After a move, one more lookup for each new key, and one read for each repeat of an old one.

## A bridge without its store

The first guess was that it cannot know that it had one. The network can tell it:

| Sign | Shows |
|---|---|
| The store's first call to a cell has a nonce above 0 | The key has called that cell from another store |
| The tenant's lineage ends in a network of which the folder has no store | The tenant has moved, and a store may have stayed behind |

On either sign, a request with a new key gets 502, until the store has run for as long as an answer is kept, or `--forget-lost-keys` has been given. On the first, an outbox whose name has a generation also needs `posted_as`, as with a store of version 13 (bug 839). Other requests and outboxes go on.

A check at the start would need every cell, and subnets that may be down. A note in the key's file would change its format, and such files are often read-only. A key without a store proves nothing, since `tess whoami` makes it first.

**Tests.** `a_bridge_that_has_lost_its_store_takes_no_key_until_it_is_told_to` and `a_bridge_that_has_moved_without_its_store_takes_no_key`.

**Cost.** One more lookup for each stored call in a store's first day. A truly new bridge of a tenant that has moved needs the flag once.

## An older copy of the store

It showed neither sign, so a request that came after the copy ran again. The first sign is now general: for each cell the store keeps the nonce after its highest call, written together with that call.
If the key's next nonce is ever above that, the store has missed a call, and new keys for that cell get 502 for the next 24 hours of running. A new store is the case in which that nonce is 0.

A store of version 14 did not keep these nonces, and its answers cannot give them, since calls without a key leave none. So it takes each cell's nonce on trust once, as a store does after `--forget-lost-keys`.

**Tests.** `a_bridge_with_an_older_copy_of_its_store_takes_no_new_key_until_it_is_told_to` and `a_new_store_of_version_14_goes_on_doubting_the_cells_that_it_did`.

**Cost.** A row of about 60 bytes for each cell that the bridge has ever called. A call that anything else signs with the bridge's key, which the manual forbids, now has the same effect as a missed one.

## What is not recorded is not trusted

Four cases were left, and each was a place where the bridge took something on trust. None of the options below was measured: they differ in what they get wrong.

**A move.** Exports left nonces out, since a call names its network. They now carry them, so the one check works across a move. A store's first record of a cell begins where the former network's store ended.
It also notes that number, because the former store can be replaced by an older copy later, when the nonce no longer shows it.

| Option | Verdict |
|---|---|
| Carry only bridges' nonces | The network does not know which keys are bridges' |
| Carry them as rows of their own, and begin again from 0 | Another table to free when a cell is deleted, for no gain: clients read their nonce anyway |
| **Carry them as they are** | Chosen |

Guests' nonces are counted, so that strangers cannot take another half of the storage after each move. Those that took no storage take it after an import, or an owner could claim any number for free.

An older export has no nonces, so nothing shows that the store is the newest. Version 15 guessed from the stores' ages, which missed an older copy and gave [bug 2102](bug-2102-a-new-cell-after-a-move-gets-502.md). The guess is deleted, and such a move needs the operator's word.
A moved tenant's bridge without any former store still needs it too, though its nonce is 0. Forgetting to copy the folder is the likeliest way to get a new key in a new folder.

**A store of version 13 or 14.** It accounts for the calls that its answers and open calls show. Acknowledgements leave none, so most such stores need the operator's word once.

**The operator's word.** It used to let each cell's nonce be taken on trust at its next call. A copy of the store from before that call then trusted the nonce again, and ran a repeat. This had not been reported, and was found by listing the states of a record.

| Option | Verdict |
|---|---|
| The word holds only for that run | A family's member that is next called a month later gets 502 for a day |
| Bind it to the file's inode | A disk's snapshot has the same one |
| **Read every cell's nonce when the word is given** | Chosen. It is one read for eight cells, and "unknown" is no longer a state of a record |

**A new key.** The bridge reads every store in its folder that is closed, and answers 502 to the same `Idempotency-Key` with the same request. It gives no stored answer, since the store may be another server's. In its own first day it also compares those keys' nonces with their stores.

| Option | Verdict |
|---|---|
| Keep those stores open | Their bridges could not start again |
| Read them once, at the start | It misses a rolling change, in which the old bridge stops later |
| A log that running bridges share | It would cover those too, but two copies of a request can still race, and it is a second store to keep right |
| **Look at the folder before each new key, and read a store if it has changed** | Chosen. Requests that wait together share one look |

Bridges that run are asked, since [bug 3082](bug-3082-a-repeat-ran-beside-a-running-bridge.md).

A reader holds a lock beside the store, for which a starting bridge waits. It converts an old store in a transaction that it aborts, so an earlier release can still open it.

**Tests.** `no_mix_of_key_store_and_move_runs_a_request_twice`, `after_a_move_the_loss_of_either_networks_store_is_noticed`, `a_bridge_with_a_new_key_runs_no_request_again`, `a_bridge_refuses_only_the_very_requests_of_one_that_stops_beside_it`,
`the_operators_word_does_not_cover_the_calls_that_a_later_copy_of_the_store_has_missed`, `a_store_of_version_14_takes_new_keys_only_if_its_answers_account_for_the_nonces`, `an_export_of_version_14_proves_no_verdict_and_no_store` and `nonces_are_carried_and_take_the_storage_that_they_did`.

**Cost.** An export grows by 45 bytes for each client of each cell. A new `Idempotency-Key` waits for a listing of `DIR/client`. A stopped bridge's keys are held in memory, at about 150 bytes each.

## What cannot be fixed

A bridge's inputs are its key, its folder, the network and the request. With a new key in a new folder, all four are the same as for a second bridge whose server happens to send that request, and that one must run it.
If both the store and the chain have lost a call, all four are as if it had never been made. The known issues state both.

## The independent check

These held on real processes, with networks of one node:

- A restore lost an order. The tenant then moved, called that move off, and moved twice more, with two bridges in one folder that each got every key. No key ran twice, each entry was charged once, and the lost order and the abandoned network's always got 502.
- 8,196 guests filled their half of a quota of 1 MiB, four of them by the trickle. The tenant moved twice with the same digest, and an old and a new guest could call after each move.

No way was found round either case that cannot be fixed. The third that SECURITY.md had listed could be ended, and is [bug 3082](bug-3082-a-repeat-ran-beside-a-running-bridge.md).

## Ending it in the cell

No bridge can notice a repeat that neither its folder nor the chain shows. A cell can, if its caller passes a name for the order. The example `checkout` and the guide now do so. `a_basket_is_charged_once_though_the_store_or_the_chain_or_both_have_lost_it` shows one charge in each case. A cell that names its payments by `new_id` still rests on the bridge's store.

## A new key in a new folder, and a restore beside an older store

"What cannot be fixed" above assumed that the bridge must run the request. It may refuse instead, until its owner decides. [The decision](../unknown-pasts.md) has both signs, and what they cost.

**Tests.** `no_mix_of_key_folder_and_restore_runs_an_order_twice`, and `a_repeat_runs_once_though_its_bridge_has_a_new_key_and_a_new_folder`, which used to be expected to fail.

**What is left.** Data folders that go back by copy leave no record ([bug 4003](bug-4003-a-copied-folder-gave-a-name-two-cells.md)). If the bridge's folder goes back too, everything is as it was before the call, so nothing can notice. `a_repeat_runs_once_though_the_nodes_and_the_bridge_went_back_by_copy` is expected to fail.

## Copies and snapshots

"Everything is as it was" held only for the files' contents. Each way of going back was listed, with what does differ.

| Way | What differs | So |
|---|---|---|
| Data folders are copied, in a network of one subnet | Their times of birth | Rule `start.copied` now holds there too. It had been left out because `realign` has nothing to compare, but bridges and cells' numbers need the record |
| The whole folder of `tess up` is copied | The launcher's time of birth | The nodes stay excused. The store notes that time, and doubts every subnet once it has changed |
| Disks go back to snapshots, and the operator runs `tess realign` as the manual says | That call | It now leaves a row, though nothing was suspected |
| The restored subnet is down when a new folder serves another's cell by id | `realign` has left its answer on that other subnet | The bridge reads that row. `tess deploy` waits for `realign`, so that the row is there |

| Other option | Why not |
|---|---|
| Doubt every store that is a copy | Each move of a bridge would need `--forget-lost-keys`, which also silences the exact check by nonces |
| Do not excuse a launcher's copy that has a bridge's store | Its upgrade and its deployments would wait for `realign`, for the sake of one kind of request |

**Tests.** The three `a_repeat_runs_once_…` that use `go_back_and_repeat`, and `an_outbox_that_is_given_by_id_is_held_though_the_restored_subnet_is_down`.

**Cost.** Moving over f folders of a lone subnet at once needs `tess realign`. Running that on a sound subnet makes bridges as wary as a restore does. A bridge in a copied launcher's folder needs the flag once. Outboxes are not held for that copy, so an id from before version 16 can still be posted under another key.

**What is left, and why no rule of the bridge can end it.**

- Every disk goes back to a snapshot, and nobody says so. Each byte and each time of birth is then as it was before the call. Only the clock has moved, as it does in any stop. So a rule that refuses the repeat also refuses the first request after every restart of the machine. Only the webhook and the sender remember, and a cell that names its orders uses them.
- A cell is created on one subnet without word from another, which is then down. All that a new folder can read is the same as in bug 847, where that subnet has lost nothing and the outbox must be served.

Both have a test that is expected to fail.
