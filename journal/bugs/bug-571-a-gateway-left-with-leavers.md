# Bug 571: a gateway can be left knowing only leavers

**How it showed.** In [the outside check](../promise-check.md)'s run `upused`, at c983b7e9, a gateway was restarted, and all four members of subnet 0 were replaced in the next 44 s. Each leaver went on running.
From the last handover to the end of the run, over 45 s later, the gateway said `Unavailable` to every read of that subnet. It gave no wrong answer.
It did follow subnet 1, whose members were replaced as quickly, but where one of its links had broken meanwhile.

**Cause.** Rule `sources.members` read the directory once a minute unless a link had failed. By then no replica that the gateway knew was a member, and leavers answered no reads.

**Fix.** A pool now reads the directory whenever a replica says `Unavailable`, at most once in 5 s. That alone would only narrow the window, and would not help a gateway that was paused or stopped.
So a node without a seat also proves one row, that of the epoch, at exactly its last height. That row names the next members, who are either present members or can do the same.

**Not chosen.** A leaver could have answered the pool's usual read, which allows any age. But then an honest leaver's old roster could pass for the present one with other readers. A new request for the proof of the change would have needed a change to /v1.

**TypeScript** at first did not ask leavers. It now does when its read of the epoch fails, takes no earlier epoch than it knows, and closes its connection to a leaver, which would otherwise keep the seat for ever.
That costs up to three dials to each replica in ten minutes while a subnet has stalled, or in 10 s in a small network. The test is "a client that knows only a leaver learns the newcomer from it".

**Test.** `a_gateway_that_knows_only_leavers_learns_the_newcomers_from_them` starts a gateway from the founding file after all four founders have left. It fails if leavers do not prove the row.
The outside check then found `upused` clean. Gateways that ran, were paused or were stopped through six replacements found the newcomers in 4.3 s.
