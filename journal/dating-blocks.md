# Dating blocks on a slow subnet

**Current.**

## The problem

A voter cannot tell a block that travelled for 4 s from one that a liar dated 4 s back. Voters used to allow 1 s and the lag of their (f + 1)-th slowest peer. So beside one slow honest node,
f liars could widen the window at every voter ([bug 23](bugs/bug-23-long-timers.md)). Rules N9 and A9 protected calls, by notices of each batch, but not stream slices or timers.
A message from another subnet could run at a block time 4 s before it was sent.

## Options

| Option | Verdict |
|---|---|
| Date a block by the median time in the votes that notarized its parent | Not built. In the bug's own story all nine votes are cast together, and the last takes 5 s to arrive. So *every* block would be dated 5 s before it was made, and calls would have to wait a round to be older than their block. Each vote would also sign a message of its own |
| Date it by the votes for the block itself | Not built. Nodes hold different quorums, so only the child can fix the date, and every call would wait a round more |
| Leave out slices that are dated after the block | Not built. It is a third rule beside N9 and A9, and a subnet whose clocks had once been a day ahead would be cut off for a day |
| Accept old blocks only at voters with few near peers | Not built. The slow node is such a voter, and with f liars it draws in the rest (N5) |
| Makers date ahead by their delay *and their sync* | Built, at e557191f. A sync takes once or twice its time, as it may wait behind another, and that is wider than the window. With syncs of 2 s, calls waited 15.3 s for 7.5, and the longest pause was 26 s for 4 |
| **Makers date ahead by their delay, and announce the hash while they sync** | Chosen |

The window is now the same at every voter, whatever anybody claims (`time.window`). A maker that misjudges its delay, or is misled, loses a round (`time.lead`). So a false claim costs time, and no longer a right date.
N9, A9, the lateness, three methods of `Payloads` and a table of 2,048 batch ids for each peer are gone. A quick subnet sends one more byte in a heartbeat, and no more messages.

## Why this had been rejected

Liars can claim to one maker that they are as far as the slowest honest node, and to another that they are near. The first dates its block ahead, the second does not wait, and the round is split.
That objection is right: `liars_cannot_stop_a_subnet_by_having_its_makers_date_blocks_ahead` paused for 231 s beside a node that was 5 s away. But all nodes see alike how many rounds have failed, and
can then try shorter leads. With that, the pause is 38 s, where a subnet that slow is allowed 105. We chose fractions of the lead over other ranks among the peers, since liars can shift any rank by f.

## What went wrong on the way

- **A maker's vote no longer shows that its date has come.** With f liars it made f + 1 voters, and its block was notarized up to 1 s early. We first discounted the maker only at voters that had a slow peer.
  Three uneven seeds broke that (24000174, 24000193 and 24000234). A voter now looks at the maker's own clock.
- **Batches expired** with messages of 4 s, because a round outlasted their 20 s. A9 had lengthened their life as a side effect. They now wait six round trips more.
- **A sudden delay of 1.2 s paused 13 nodes for 21.5 s.** All had made blocks before they knew of it, and the round's timeout grew while they waited. They now skip such a round at once (N6), and the pause is 13 s.

## Numbers

`block_time::survey_of_slow_subnets`, in the simulator, slows a subnet at once and sends four calls a second for two minutes, on three seeds. Times are in seconds, before → after, and are read four times a second.

| Nodes up | Delay, ms | Loss | Sync, ms | Mean wait | Longest wait | Longest pause |
|---|---|---|---|---|---|---|
| 7 of 7 | 15 | 0% | 0 | 0.25 → 0.25 | 0.25 → 0.25 | 1.5 → 1.5 |
| 7 of 7 | 400 | 0% | 0 | 3.8 → 3.8 | 6.5 → 6.5 | 3.5 → 3.5 |
| 5 of 7 | 900 | 0% | 0 | 11.0 → 9.3 | 25.5 → 15.2 | 6.8 → 6.8 |
| 7 of 7 | 2000 | 0% | 0 | 27.9 → 22.3 | 38.0 → 45.2 | 12.0 → 20.0 |
| 5 of 7 | 2000 | 0% | 0 | 26.7 → 23.6 | 37.2 → 51.2 | 12.0 → 26.0 |
| 3 of 4 | 4000 | 0% | 0 | 54.5 → 52.4 | 83.5 → 101.0 | 21.8 → 45.8 |
| 7 of 7 | 100 to 2000 | 0% | 0 | 17.2 → 15.6 | 32.5 → 29.5 | 10.8 → 16.8 |
| 5 of 7 | 100 to 4000 | 0% | 0 | 42.9 → 47.6 | 76.2 → 89.0 | 21.2 → 48.2 |
| 7 of 7 | 700 | 10% | 0 | 10.7 → 8.9 | 18.0 → 16.5 | 5.5 → 5.8 |
| 5 of 7 | 700 | 10% | 0 | 20.5 → 18.4 | 64.0 → 50.0 | 14.8 → 15.5 |
| 7 of 7 | 1500 | 30% | 0 | 60.3 → 42.4 | 119.0 → 109.0 | 26.2 → 19.8 |
| 5 of 7 | 15 | 0% | 600 | 2.6 → 2.6 | 3.2 → 3.2 | 1.8 → 1.8 |
| 7 of 7 | 15 | 0% | 1000 | 4.0 → 4.0 | 7.2 → 7.2 | 2.2 → 2.2 |
| 5 of 7 | 15 | 0% | 2000 | 7.5 → 7.5 | 11.2 → 11.2 | 4.2 → 4.2 |
| 5 of 7 | 700 | 0% | 1000 | 12.7 → 10.8 | 21.5 → 18.0 | 7.0 → 7.0 |

With 30% loss, 85 calls went unanswered before, and none after. Mean waits mostly fall, since no call waits for a notice.

The final rules passed 600 new uneven seeds, 300 plain and 300 unscripted. An outside check of real nodes, with long delays, slow disks and wrong clocks, found no violation.

## Cost and limits

- When the delay jumps to over a second, the longest pause doubles. In the traces that we read it comes once, at the jump: the first maker after it does not know the distance yet, and the next waits a long rank delay.
- Beside an honest node that is over 500 ms away, liars can have about three rounds of four go unfinalized, as above.
- The bound is on when a block was *made*. A liar can make its block as soon as it knows the parent, and a slow quorum then takes its time. So a final block can still be as old as the rounds are slow, like an honest one.
