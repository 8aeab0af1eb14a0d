# Clocks and timers

**Partly replaced:** which clocks count in the median is now [only what was agreed](only-what-was-agreed-lasts.md).

## The problem

Every timer ran on the wall clock, held at the highest reading that it had ever shown. A clock that read an hour ahead for 200 ms
stopped its node for an hour, and with four others down, the subnet. Separately, four liars and one fast clock were f + 1 voters,
which waived the check on a block's date, and block time jumped by a day for good. Four estimators guessed at the round trip, and many timers assumed 30 ms.

## Timers

They run on a monotonic clock, and follow one estimate. We considered three sources for it.

| Source | Verdict |
|---|---|
| The time from a node's vote to the notarization, as before | Liars lengthen it by hiding batches, and it contains the very timers that follow from it |
| Pings | 24 more writes for each node each time, which is a third more for an idle subnet |
| **Heartbeats that ride on votes, and echo each peer's last with the time that it was held** | Chosen. No more writes, about 130 bytes a link a round |

A held echo can arrive late and still be a true sample, so the first n - f answers say nothing about who is quick. The estimate is
therefore kept for each peer, and the f slowest are left out.

## Block time

A hard cap on how far ahead a block may be was not enough alone. A node whose clock is an hour behind would find every block too far
ahead, and with four others down its vote is needed. We thought of judging a block by the monotonic time since its parent. But each
block may be a little ahead, so liars with one fast clock could then move time forward step by step.

Heartbeats already carry a clock, so a node takes the median of all nodes' clocks whenever its own is more than 500 ms from that. One
wrong clock is outvoted at once, in either direction. In the test of a clock that jumps by an hour in a bare quorum, finalization pauses for
under 400 ms. Within 500 ms a node keeps its own clock, because that is more exact than anything it can measure.

**What the simulator found.** In seed 160 most clocks were 6 s ahead and were then set right. Two nodes had voted for a block with
the wrong date and kept to it, and the others could not join them for 6 s. A node now judges the date again even after its vote.

In five of 20,030 new seeds, most clocks were set right and blocks were dated seconds ahead all the same. We took the cause to
be the peers' old readings, which overrule a corrected clock until the next round's heartbeats. A node now sends one as soon
as its clock jumps, and none of the next 10,010 seeds failed in that way. One other seed (600590 at `74e583f`) had a block
dated further ahead than any clock explains. Its maker went by its readings of the others, while its own messages took 436 ms longer
than theirs. So it read every clock 218 ms fast, which is within the error that rule T2 allows. A story in `regressions.rs` keeps that.

## Clocks that are set back together

Seed 4107780 set eleven clocks right in an idle subnet, and 0.6 s later a block was still dated a minute ahead. Each node woke, found its own
clock far from its old readings of the others, and trusted those. We could have called the check too strict, but block time never goes back,
so the mistake lasts. A node whose clock jumps back now forgets those readings. If its clock alone was wrong, it may lose one round.

## Budgets for peers

One liar sending 40,000 empty batches a second took a hold's p99 to 3.7 s, and a few requests for snapshot pieces drew a gigabyte.
Each kind of message had had its own limit, or none. Now every message is priced at the door, and a peer that has spent its budget is not
read from. We chose that over dropping its messages, because an honest peer also arrives with a backlog after a pause. The pause after a
forged quorum and the list of suspect senders in the verifier are gone with it.

That had a cost which we did not foresee. After four liars had flooded for 4 s and been repaired, they took up to 38 s to catch up. Our
first guess was the budget for answers. But their questions got through once in about 4 s, which fits a flood of small messages still
waiting in the sockets. A connection that stays over its budget for 2 s is now closed, and the same three runs caught up within 0.1 s.
