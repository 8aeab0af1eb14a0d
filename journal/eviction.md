# Choosing what leaves the cache

**Current.**

## The problem

A cold node's state thread took 53 to 62 µs a call, nearly half of it in the sweep that evicts. That alone held a replay under 19,000 calls a second. A profile and a reading showed two causes.

- **The sweep searched in vain.** It passed all slots in order, one for every 4 bytes of growth, or about 1,250 for a cold key. With a small budget most slots are unsaved or pinned, so it ran whole laps in each block.
- **It could not tell rows apart.** A write makes a new leaf, which had no mark. So an account that is rewritten every few seconds went as soon as a row that is drawn once in 15 minutes.

## Options

| Option | Verdict |
|---|---|
| A bitmap of the slots that hold pages | The sweep also kept each slot's parent, by which a path went with its page. Not built |
| A clock's hand that walks the newest trie | It needs no parents, but misses what only old versions have, and still searches in vain. Not built |
| Evict what a checkpoint has just written | It is nearly free, but takes hot rows too. Not built |
| One flag in a slot for "is queued" | A slot that is used again would inherit a place in the main queue, so each stale entry would keep a useless page for a lap. Not built |
| **Two queues of stored nodes, children first, with a ticket in each slot** | Chosen. It is S3-FIFO: a trial queue, a main one, and two bytes for each page that has gone. Branches are queued too, so no parents are kept |

A leaf that is written inherits its standing: it is marked as used, unless the old one had just come from the disk.

## What it gains

One node, 1.6 GB and 128 MiB, 7,500 calls a second, on four cores of a busy machine, once each. The state's thread took 54 to 64 µs a call before, and 40 to 48 with the queues alone. Of that, eviction was about 4 µs and freeing 2.
Reads did not fall there, since unsaved nodes and the index leave that budget next to no cache. `rows_that_are_rewritten_again_and_again…` shows the policy where there is one.

## What went wrong

- **The slow pace was a trap.** After two laps over the budget, the sweep might pass one node in vain for each KiB of growth. A marked page makes its nine ancestors fail too, which is more than a key paid for.
  One node went from 128 MiB to 1,750 in 13 s while its store was aged. Each eviction now earns four more steps.
- **A main queue full of reserved rows starved the trial queue,** so memory grew by all that clients read. Far over the budget, trials now end first.
