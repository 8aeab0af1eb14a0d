# Bug 229: a false `realign` dropped messages

**How it showed.** By reading. `realign` took the peer's head on the operator's word. A head that claimed more freed slices made a healthy subnet skip them, against the promise that each message runs exactly once.

**Fix (rule `realign.proof`).** The call carries a proof under the peer's certificate, and execution checks the signature, the root and the row. That costs 3,000,000 gas, and only the operator can ask for it.

An old proof of the peer's present history is harmless ([bug 36](bug-36-streams-after-a-restore.md)). One from a time that the peer has since lost is genuine, and yet false. No replica knows when a peer was restored.
So the operator first has the subnet note its own time, and the proof must be no older. `tess realign` already made two calls for that reason, but only the client checked, and a liar could have kept its second call for later.

| Considered, and not built | Why not |
|---|---|
| Only a limit on the proof's age | It would take any proof from the last minute before a quick restore |
| Demand a proof newer than the last header that moved the streams | If one direction still flows, no proof is ever that new by the time that it runs |
| Let the operator only allow it, and take the head from the next certified slice | A subnet that only took slices in its lost time may be brought none, and the operator would get no certified answer |

**Tests.** `a_head_that_the_peer_has_not_certified_drops_no_message` and `a_head_from_a_time_that_the_peer_has_lost_drops_no_message`. The random stories now show the operator's old proofs, the lost time's too.

**What remains.** The rule assumes that the peer is not lost and restored within the minute between the two calls, and that the two subnets' clocks differ by less than a restore takes.

## The second fix

We asked why a head from a lost time drops anything, since stamps should stop such a stream. It does so in one way. If the peer had slices on their way, `realign` did not know the stamp of the last one freed, and left the stream without any.
The restored peer's slice of that number was then taken, and its acknowledgement freed all the new ones before it. The same happened if the peer was restored just after a rightful `realign`, which no rule about a proof's age could prevent.

**Fix.** A head also holds the stamp of the last slice freed, and `realign` goes on from that. A lost head now only stops the stream, until the peer is realigned too.

**Tests.** `a_peer_that_is_restored_around_a_realign_loses_no_new_message`. `every_new_message_runs_once_if_both_subnets_are_restored` now also plays each seed without the minute's wait.

**Cost.** Eight bytes in each head. A head that version 13 wrote lacks the stamp until its next acknowledgement.
