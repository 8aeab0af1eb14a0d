# The caps of ingress

**Partly replaced:** admission's rate and its price for bytes are now [one window for load](one-window.md).

**The problem.** One subnet should take 150,000 calls a second. By arithmetic, six things in ingress stopped it sooner. **That rate has not been run with these changes,**
because execution and the price of cold state stop a subnet first. The limits below are arithmetic, for calls of 213 bytes and rounds of 50 ms.

| Cap | Stopped at, calls/s | Now | What a liar gains |
|---|---|---|---|
| V3 counted 64 ns for every byte | 104,000 | A call's first 121 bytes are left out: 550,000 | Nothing. Large calls are limited as before, and small ones by their measured time |
| A2's 384 KiB that are not finalized | 7,500 for each author | [A window](one-queue.md) of up to five rounds: 18,000 for each of 13 authors, and 60,000 for each of 4 | Nothing. It never bound a liar |
| 6,000 calls in a block | 120,000 | 9,600, which is what 2 MiB hold: 192,000 | An author's share is still reckoned from 6,000. A lying maker's own block can have 3,600 calls more, whose checks three threads now share |
| one verifier thread | A checker needs about 37 ms for 5,000 calls, which is over a round trip | Up to three share a block, and the fourth checks clients' calls. Under 1,200 calls a block stays with one | Nothing. They have one block's worth at a time, as before |
| the index of outcomes, searched table by table | 240 tables, three times for each new call | One of 256 tables, chosen by the call | Nothing. The choice is keyed by the node's secret |
| A6's 64 KiB without acknowledgements | It delays calls by a round from 6,000 for each author, and does not limit the rate | Unchanged, except that it grows with a round trip over 100 ms | Nothing in proportion to the round |

A4 needed no change: one of four authors at that rate uses a third of its budget.

## What we did not build

**A6 by the load.** Letting the allowance follow the (f + 1)-th busiest author would save that round. But four liars could then hide 1 MB from the voters, who fetch it from the maker at 8 MB a second each, and
it would lose its round. That is a gain for liars, just when the subnet is busy.

**A lower price for every byte.** 24 ns would also have done, but a stranger's large calls could then fill a link of 300 Mbit/s.

**The library's own parallel check.** It needs a pool of threads inside a pure library. Separate jobs keep threads in the shell, and the simulator runs them one after another.

## The index

Generations kept the table being filled in the cache, so the new index pays a cache miss for each outcome at every replica: 0.12 µs in a profile at 12,000 calls a second, on a busy machine. It
saves a miss in each of the generations for each search, at the one node that takes the call. By arithmetic the two are equal at 7,500 calls a second, and the old one costs twenty times as much at 150,000.

Tables of one size would all have to grow within the same few blocks, and stop the thread that votes for a quarter of a second. So their sizes range from one to two.
