# Bug 832: a watch gave an older state than a read had just given

**Found by** the tester of the clients.

**How it showed.** On a link that delivers in bursts, a read gave 4 and the next update gave 3, not marked as stale.

**Cause.** The watch took the seen height before it waited, and an update passes through more promises than a read does. Rust's `CellSubscription::next` also took the height before its wait.

**Fix.** Both clients compare just before they hand over. In TypeScript each proof is judged in a task of its own (`fresh.in-order`), so an update reaches the application before a later read is accepted. In Rust a read stands in for an update that was dropped.

**Test.** `a Client's watch gives no update below ...` and the same for a `Cell`, in `endings.test.ts`; `an_update_that_is_overtaken_while_it_is_awaited_is_replaced_by_a_read`.

**Cost, and what else was considered.** One turn of the event loop for each proof. The comparison alone was considered and rejected: most updates were overtaken in the tester's run, so dropping them would have starved the watch.
