# Bug 4200: a restored subnet certified a reply to a call that it had never taken

**Fixed.** Found by a tester's record of calls across a restore under load: 13 to 30 of about 40 resent calls in each run.

**The cause.** The client's receipt travels in the return stack. A peer still held answers to calls that the lost chain had made, and after `realign` they ran. Their handlers then concluded calls whose first step, such as a debit, was not in the state.
The manual admitted that a cell could get an answer that it had forgotten. Nobody had followed that to the client.

**The fix.** [Tickets](../tickets.md).

**The test.** `a_restored_subnet_gives_no_verdict_on_a_call_that_only_its_lost_chain_took`.
