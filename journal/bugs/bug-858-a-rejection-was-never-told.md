# Bug 858: while one gateway was down, a lasting rejection was never told

**Found by** the tester of the clients.

**How it showed.** A client without a pass got `NoOutcome` with no rejection, also from each resend.

**Cause.** Two gateways became enough only after the default wait, when the call had ended already.

**Fix.** At the end of that wait the client acts on the rejections so far. `NonceUsed` and `UnknownCell` are still checked by a certified read.

**Test.** `the default wait ends with the rejection of two gateways ...` in `endings.test.ts`.

**Cost, and what else was considered.** Up to 2 s more for that read. A wait that the application cuts shorter still tells nothing, as `end.rejected` says.
