# Counts: how CI sees a change that costs CPU

**Current.**

**The problem.** Between 9ec18d6 and 34bf4dbb a call's CPU rose by half and a hold gained a trip, and CI passed throughout. Times cannot be
asserted there, since machines differ by a factor of two and are shared.

**The choice.** The simulator counts what the nodes do, and `counts::` in its tests holds each count to a bound. One seed gives the same
counts on any machine. The counters of signatures and of the trie are thread-local, and exist only in builds with failpoints.

- A trip takes exactly 15 ms, and workers and disks take no time beyond their charged CPU. So a wait divided by 15 ms is in trips, waits for
  the next block included. Counting the longest causal chain of messages was the other way. It was not built, because it hides those waits.
- One call alone would be lost among its rounds. So 1,000 calls a second run for two seconds, and the same number of empty rounds is taken off.
  What is left includes the batches' own messages, which do not grow with the rate.
- The probe cell stands in for Gatehouse, which the simulator may not know. A hold reads a row and writes it. A buy changes a row, forwards
  such a hold to another subnet, and writes again on the answer.
- A descent of the trie counts as a row read, so writes and proofs count too.

**What they first showed,** for each of 13 nodes. The test has today's bounds.

| | An empty round | A hold | A buy |
|---|---|---|---|
| trips: least, median, p99 | | 8.3, 10.3, 12.0 | 22.3, 26.9, 29.0 |
| messages | 62.4 | 0.36 | 0.45 |
| writes | 48.0 | 0.36 | 0.44 |
| bytes | 9,573 | 258 | 881 |
| polls | 13.4 | 0.10 | 0.13 |
| syncs | 2 | 0 | 0 |
| signatures made, checked | 4, 24 | 0.02, 0.48 | 0.025, 1.19 |
| threshold operations | 2.25 | 0 | 0 |
| trie nodes hashed | 1 | 5.5 | 10.1 |
| rows read | 10 | 6.7 | 18.6 |

A buy's least is 22 trips and not 20, because no buy is lucky with all three of its blocks.

## A buy's median has no margin

During the work on version 16, `a_buy_across_subnets_keeps_to_its_counts` failed with a median of 22.5 trips, against its bound of 21.5. We suspected the new rule that only a first maker asks for large slices. With that rule switched off, eight seeds gave the same figures to the digit.

Raising the protocol version, with no other change, had already moved the median to 21.9. The heartbeat that bug 190's fix adds at a start then moved it to 19.7, and the test passes unchanged. Seven other seeds gave 20.1 to 21.9, and two of them are over the bound.
The least and the p99 hardly move. So the median most likely measures how the two subnets' rounds happen to lie against each other, which the start fixes for the whole run. **Any change of the start can fail this test, or hide a lost trip.**

## The replacement

Eight starts of the second subnet, an eighth of a round apart, gave medians of 19.7, 21.6, 22.7, 22.9, 22.0, 20.2, 20.9 and 19.7. So the cause was the phase, and the old test's course happened to have the best one, which could hide 1.8 lost trips.
The least depends on it too: one start gave 20.7, where 18 are allowed. All figures are of version 16's code, with only its number raised.

| Design | Over several seeds | CPU |
|---|---|---|
| All buys of those eight starts together | median 20.9 to 21.8, on 6 seeds. Waits for batches move the phase by several ms, so the starts are not evenly spaced by the time that they are measured | 62 s |
| One run of 2 s, in which the second subnet's pace is slower, so that it loses three rounds | mean 21.25 to 22.0, on 24 seeds | 8 s |
| **The same for 8 s, losing one round in 20** | **mean 21.43 to 21.70**, median 21.5 to 22.0, least 16.5 to 17.7, p99 24.5 to 24.9, on 16 seeds | 14 s |

`a_buy_across_subnets_keeps_to_its_trips` is the last. It bounds the mean by 21.75, so a third of a lost trip fails it on any of those seeds. The bounds of the least and of the p99 are unchanged.
The other counts are still taken at one pace, as before.
