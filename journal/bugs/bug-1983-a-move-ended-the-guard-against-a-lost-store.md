# Bug 1983: a move ended the guard against a lost store

**Found by** the tester of the clients, on real processes.

**How it showed.** A bridge lost its store, and a repeat rightly got 502. The tenant moved within that day, and the same repeat was charged again. An empty file in place of the old store did the same.

**Cause.** Any store of the former network counted as the true one, even if it was itself new.

**Fix.** A store now records a missed nonce as soon as it refuses a request for it. After a move, the bridge goes back through the lineage, as far as the first store that is no longer new.
New keys for a cell get 502 if a store on that way is absent or empty, or doubts the cell. They also do if every store is new and none has called the cell, since then none has ever seen its nonce.

Distrusting every new store was considered. It would stop each tenant that moves within its bridge's first day, though a first nonce of 0 has proven that nothing was lost.

**Test.** `a_store_that_has_replaced_a_lost_one_is_not_trusted_after_a_move`.

**Cost.** A tenant that moves within its bridge's first 24 hours of running needs `--forget-lost-keys`, or the rest of that time, for a cell that the bridge has never called.

**What remains.** Nonces do not move. So an older copy of a store, or a new one between two moves, goes unnoticed if it gets no request for the cell before the move. That belongs to [bug 814](bug-814-move-forgets-idempotency-keys.md).
