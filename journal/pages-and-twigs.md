# Pages and twigs: the state's layout on disk

[The manual](../docs/store.md) describes it.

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

## What went wrong on the way

- **The sweep took the state's thread.** It still took one level off a path in each lap, to keep branches that used to cost a read. With half of the cache gone to the index it ran lap after lap: 50 to 100 µs a call, and a collapse.
  A path now goes with its page. The sweep also slows down after two laps that have not reached the budget.
- **The cleaner fell behind without bound while blocks took a second:** 11 GB grew to 32 GB, with its thread 2% busy. Each step of 4 MiB reported to the state's thread, and so waited for a block. A step now grows with the excess.
- **A manifest of its own for removing files delayed checkpoints** on a slow disk. A busy node now leaves that to its next checkpoint.
- **Parts were first limited by the leaves' memory,** so rows that pack well took four times as many parts, each with its syncs. The simulator's slow disks showed it.
- **A part first wrote only one root,** to spare a table of shared nodes. Spilling 24 retained heights then took 24 turns of the writer.
- **One bad bit in an upper twig cost a quarter of a small state,** which failed the bound of `three_damaged_checkpoints_mend_each_other`. A scrub now takes such a twig from the index, so nothing under it is fetched.
- **The random test found one race at once:** a survey walked a version whose nodes had been saved meanwhile, into a segment that its copy of the list lacked. It failed safely.
- We built a way to close removed files on the cleaner's thread, and then found that the node's folder does that already.
