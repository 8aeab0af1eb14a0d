# Tickets for calls between subnets

*Current.*

**The problem.** A call in progress took no state: its return stack travels with it, and streams deliver each message once. A restore breaks that argument in both directions.
The restored subnet is sent answers to calls that it never made ([4200](bugs/bug-4200-a-verdict-on-a-lost-call.md), [4202](bugs/bug-4202-a-lost-answer-ended-a-new-wait.md)), and it answers a sound subnet's calls again ([4201](bugs/bug-4201-two-verdicts-on-a-sound-subnet.md)). Both gave clients wrong certified verdicts.

| Option | Verdict |
|---|---|
| Check the client's nonce before a late verdict | It needs the sender in the receipt, stops no handler, and does nothing for 4201 |
| Date each step, and drop an answer whose date lies in a gap of the chain | It rests on clocks, and does nothing for 4201 |
| Have `realign` drop what the backup had under way | Calls that had not been answered would never be |
| A row for each open call | Exact, but two changes of the trie for every buy |
| Number the calls to each peer, and keep a set of ranges | A restored subnet gives the numbers out again |
| **A bit for each call, in a row for each block and peer, named by the block's hash** | Chosen. Exact, and no other chain has that name. A block changes a few rows for each peer, however many calls it has |

**What is dropped stays dropped.** An answer that is dropped may have further steps under it, from a chain that came through the restored subnet in the lost time. Failing those would end their wait. But a second answer looks just the same, and its failure could overtake the true one. So they wait, like the other calls that a restore loses ([bug 74](bugs/bug-74-calls-that-wait-for-ever.md)).

**Calls that were under way at the upgrade** have no ticket, so a backup of an older version can still repeat their answers.

**The cost.** A call between subnets is 9 bytes longer for each step of its stack, and its answer 8 bytes. Each block writes one row for each peer that it calls, and rewrites those whose calls it has answers to. A call that a restore loses leaves its row for good.
