# Bug 1961: in an outage, local calls hung behind another sender's callback

The tester of the core found it on real processes, in version 14.

**How it showed.** A hub had callbacks from 30 cells waiting for a dead subnet. A client's call from the hub to one of those cells got no verdict, unless it was the cell whose callback had come first.
A cell's call in the same line was never told that the subnet was busy.

**Cause.** Only the first message of a line was tested. That was sound while all in a line waited on the same terms. But a callback has twice the quota once it holds up an awaited answer, and a call fails where a callback waits.

**Fix (rule `waiting.terms`).** The index keeps a first message for each combination of what it is and what is behind it, of which there are at most 16. Testing every sender's first would cost each turn of a hub as much as it has senders.

**Cost.** One more entry in memory for each sender that waits. No row changes.

**Test.** `a_callback_that_waits_for_an_outage_holds_up_no_other_senders_message`.
