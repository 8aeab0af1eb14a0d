# Bug 1282: a moved bridge said 404 to the repeat of a call that had run

**Found** by the tester of the fixes to moves and the bridge. The bridge started on the new network before the import. A caller that believed the 404 ordered anew, and was charged twice.

**Cause.** A former store's answer counts only if the lineage names its network. Before the import there is no lineage, so the key looked new, and the cell was missing.

**Fix.** If a former store has the key, and the cell or its lineage cannot be read, the answer is 504, `unknown`. The tester proposed 503, but that too says that the call did not run.

**Test.** `moves::a_key_keeps_its_answer_through_two_moves_unless_its_call_may_not_have_been_carried` now also asks before the import. On the tester's advice, the seeded test of the moving bank now requires that each 422 is for the suspension, and that no 200, 422 or 502 ever changes.

**Cost.** On a network to which the tenant never moves, such a key gets 504 for a missing cell until it expires.
