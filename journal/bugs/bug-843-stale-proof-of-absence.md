# Bug 843: `named` took a proof that it knew to be stale for absence

**Found by** the tester of the clients.

**How it showed.** Three gateways replayed old proofs. Reads were marked as stale, and `named` said that a member did not exist.

**Cause.** Its result has no place for the mark, so both clients dropped it.

**Fix.** They ask again, and then fail. `usageOf` and `traceOf` do the same. Failing at once was wrong: a TypeScript client without a trusted time can mark a first answer as stale on a healthy network.

**Test.** `a_proof_that_is_known_to_be_stale_does_not_show_that_a_member_is_absent`, and "a stale proof does not show that a member is absent".

**Cost.** A page with one gateway, no replica in reach and no trusted time never has a fresh proof, so it gets an error in place of "none". For its sake TypeScript still returns a member that a stale proof shows.

## A member that a stale proof shows

That member may have been deleted since, and its name given to another. TypeScript now takes it only if it has no way to tell any proof's age, which is that page's case, and is also how a Rust pool treats its first proof.
Otherwise it asks again, and then fails. The test is "a proof that is known to be old does not show which cell has a name".

## No member from a stale proof

Every client can now [learn the time](../time-requests-in-pages.md) from one gateway, and so correct a fast clock too. That was the only reason for the exceptions, so `named` takes a fresh proof or fails.
The test is "nothing is current that 1 gateways replay, though the date is set back to match".
