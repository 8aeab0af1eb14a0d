# Pages and twigs: the state's layout on disk

**Current.**

[The manual](../docs/design/store.md) describes it.

## The problem

The old layout had a record for each node, and a branch's record said where its children were. That had three costs.

- **Moving a leaf rewrote its path,** which was cold, inside the checkpoint. [A node that had begun to clean](aged-stores.md) read 8 to 30 records for a call, and its holds took 3 to 20 s.
- **A cold key took 2.2 reads.** A branch in memory takes 176 bytes with its stubs, so those of 25 GB would take 6.4 GB.
- **One thread encoded a checkpoint,** which capped a subnet at about 140,000 calls a second.

A prototype had shown that the same roots can be had from pages of bare rows, under an index of 42 bytes a page. It had no versions, deletes, downloads or damage, and no joint with the arena.

## The choices

### What the cleaner changes

| Option | Verdict |
|---|---|
| Places are offsets in files, and the cleaner changes them in the index (the prototype) | Each version, partial trie and cold slot that names an older twig then has stale places. All must be found, or keep their files open. Not built |
| A table from page numbers to places | The cleaner is apart from the trie, but the table needs a log of its own, and a count of each page's users. Not built |
| **A record's address never changes. A cleaned file has a directory of its live runs** | Chosen. The cleaner touches no twig, node or version, and parses no record. It costs 12 bytes of memory for each run, and only neighbouring files can be merged |

### How it knows what is live

| Option | Verdict |
|---|---|
| An exact count for each segment, and a lookup of each record's key (the prototype) | A range that is deleted unread would have to be read to be counted. A wrong count loses data. Not built |
| Samples, as before | They choose well, but prove nothing. The proof was a set of segments in each branch, hence the limit of 63 |
| **Walk all twigs under all roots, once a round** | Chosen. They are in memory anyway. Old versions and downloads are just more roots, so removed files that stay open are gone, and a lease costs only its own records |

### How the index is saved

| Option | Bytes for a change, by calculation | Verdict |
|---|---|---|
| A log of changes, with whole twigs in turn (the prototype) | 140 | It describes one trie. Spills and partial tries need several, and a start must read all of it before it serves. Not built |
| Each changed twig whole, up to the root | 1,700 | Too much beside a page of 1,400. Not built alone |
| **The same, as a delta of the twig's last whole record** | 500 | Chosen. A sale wrote 560 bytes of twigs for a call, beside 1,900 of pages. A twig that is not in memory takes two reads |

### The joint with the arena

This was the main risk. What made it small is one rule: **a page or a twig whose contents have not changed is never written again.** So whatever a slot knows stays true for as long as its node is live.

| Option | Verdict |
|---|---|
| Open a twig whole, as 43 slots | No ranges are needed, but a change pins 8 KB until its checkpoint, against 3. Not built |
| A cold slot names a twig's address and a range | Every slot under a twig must be told when that is replaced. Not built |
| Twigs point to each other in memory | No map is needed, but one slot that holds an old root keeps a whole old index. Not built |
| **A cold slot holds its twig, which has only addresses** | Chosen. A replaced twig lives on until its path is evicted |

The rule's price is that saved pages never merge. The one exception to "a slot never learns more" is a node inside a page or twig that splits. It is *raised* to a place of its own, but only by a checkpoint
that no later version has been spilled before, and the cleaner keeps that record while any older version is held.

### Converting

| Option | Verdict |
|---|---|
| Copy the checkpoint into new files at a start | All nodes switch release at one block, so the subnet would stand still for minutes. Not built |
| Keep the old writer until a copy has caught up | Two writers, and a race with the load. Not built |
| **A twig may name an old record, and blocks rewrite old leaves unchanged** | Chosen. The old writer is deleted. The root is checked by the subnet's own certificate, and a kill is like any other |

## What it gains

The sales are `onsale --subnets 1 --nodes 1 --scale 0.125 --users 1750000 --cell-kib 305 --live --cold --width 4 --memory-mib 128`: 1.6 GB, with node and driver on four cores of a machine whose load was 50 to 200.
Each was run once, so trust the counts, and not the waits. The old layout's rows are from [aged-stores.md](aged-stores.md). Its reads went through the page cache, so part of the gain in bytes belongs to [direct reads](batched-reads.md).

| For a call, with its two reads by clients | Records read | KB read | KB written | CPU µs | Of that, checkpoint and cleaner |
|---|---|---|---|---|---|
| old, fresh | 6 to 7 | 16 to 20 | | 231 to 252 | 28, in another run |
| new, fresh | 2.7 to 3.5 | 4.8 to 6.1 | 2.9 to 3.6 | 195 to 231 | 9 to 13 |
| old, aged | 9 to 30 | 23 to 41 | | 266 to 513 | up to 280 in a burst, in a harness |
| new, aged, for 120 s | 2.5 to 3.9 | 6.8 to 12.7 | 3.7 to 6.0 | 209 to 264 | 15 to 26 |
| new, 11 GB with 902 MiB, for 25 s and hardly cleaning | 1.5 | 3.2 | 2.3 | 160 | |

- The aged run answered every call, with mean waits of 80 to 130 ms from its 18th second on. **It missed the first row:** holds took 4.5 s in the worst window. Its backlog came in the first 10 s, when the machine's load was over 150.
- Its files peaked at 3.2 GB. The cleaner copied 0.6 to 2.3 KB for a call.
- The small run is harder than the line. Its index takes 74 of the 128 MiB, so a call reads 1.0 live row, 0.43 account, 0.45 nonce and 0.2 twig, and its clients 0.5 more.
- The standard sale in memory (1 GB, one node, 60 s) took 46 to 47 µs a call both with version 16 and with this, and wrote 4.7 and 3.7 MB a second.

| Other figures, one run each | |
|---|---|
| A checkpoint of 300,000 calls on 100,000 cells, with its writes and syncs (`figures encoding`) | 1.8 to 3.7 µs a call on one thread, 1.5 to 2.0 on two, 1.5 to 1.9 on four. The state's thread takes 0.03. Another harness gave the old layout 7.3 to 9.7 |
| Converting a store of 1.2 GB that version 16 wrote, without load | 1,073 blocks. A block took 0.9 ms more on average, and 9.7 at worst. The files peaked at 2.27 GB and ended at 1.09. The root was the same at each block, and a scrub found nothing |
| Opening 4 GB, and filling 125 MB of index, from the page cache (`figures cold`) | 57 ms; 188 ms |

## Tests

`random_lives` mixes changes, checkpoints, the three stages of a step of cleaning, spills, downloads, roll-backs, conversion and power cuts, under four budgets. Its story of pages was also run for 120 seeds.
It fails if the cleaner ignores raised nodes. It did not notice when any checkpoint was allowed to raise them, so `a_twig_that_only_an_earlier_version_has…` was written for that, and does.

## What stands in the way, and what to do next

- **The runs above were short, and none had 25 GB.** [memory-by-size.md](memory-by-size.md#a-long-aged-sale) has one of 12.5 GB for 20 minutes.
- **The index was at its limit at the line, and needed no change of format.** At 10 GB it took 425 MiB, with 33 to 42 of directories, and about 80 of replaced twigs that cold slots still held. That is 1,350 for 25 GB, so its share of the budget rose from a half to three quarters.
  Pages of 4 KiB would halve it, but double the bytes for a change, which are at their limit too. A writer can choose them without a new format. An index without hashes would cost every cold key a second read.
- **The state's thread takes 45 to 70 µs a call with the small cache, and 27 with the large one.** A cold key adds about 24 slots, which the sweep must free again. A key that no dry run has loaded took 23 µs, against 10 in the old layout, in one run.
  The cure would be to let one slot stand for a path within a twig.
- **Cleaning reads whole segments,** which is half of an aged call's bytes. Direct reads of the live runs would take a third of that, for about half a read more a call. Cleaning from 1.7 times in place of 1.55 would move about a third less, by calculation.
- **A changed row pins its whole page** until its checkpoint, so execution is held by the cache's excess ([bug 3101](bugs/bug-3101-cold-rewrites-overshot-the-cache.md)).
- **Writing a part does not overlap encoding the next,** which is probably why four threads gain little over two.
- **Rot in a twig that the index lacks** loses all under it, and a scrub does not read the segments' directories. Each is written twice.
- The old segments go only at the end of a conversion, so it needs room for a second state. Its pace is 1 MiB a block, or 26 minutes for 25 GB at 16 blocks a second.

## What went wrong on the way

- **The sweep took the state's thread.** It still took one level off a path in each lap, to keep branches that used to cost a read. With half of the cache gone to the index it ran lap after lap: 50 to 100 µs a call, and a collapse.
  A path now goes with its page. The sweep also slows down after two laps that have not reached the budget.
- **The cleaner fell behind without bound while blocks took a second:** 11 GB grew to 32 GB, with its thread 2% busy. Each step of 4 MiB reported to the state's thread, and so waited for a block. A step now grows with the excess.
- **A manifest of its own for removing files delayed checkpoints** on a slow disk. A busy node now leaves that to its next checkpoint.
- **Parts were first limited by the leaves' memory,** so rows that pack well took four times as many parts, each with its syncs. The simulator's slow disks showed it.
- **A part first wrote only one root,** to spare a table of shared nodes. Spilling 24 retained heights then took 24 turns of the writer.
- **One bad bit in an upper twig cost a quarter of a small state,** which failed the bound of `three_damaged_checkpoints_mend_each_other`. A scrub now takes such a twig from the index, so nothing under it is fetched.
- **After a start beside a torn manifest, the garbage stayed until more was written.** The first round could not touch those segments, and no other was due. A bound that we had dropped from a test, and a reader had us restore, showed it.
- **The random test found one race at once:** a survey walked a version whose nodes had been saved meanwhile, into a segment that its copy of the list lacked. It failed safely.
- We built a way to close removed files on the cleaner's thread, and then found that the node's folder does that already.
