# What a small change writes

**Partly replaced:** the layout and its cleaning are now [pages and twigs](pages-and-twigs.md). Buckets are still packed.

## The problem

A change to a row of 64 bytes wrote 8 KB once cleaning ran, which is 5 TB a day at 7,500 calls a second. The target was 1.5 KB, with at most twice the live data on disk.
**It is missed: a change now writes 2.1 KB.**

The figures are counts from `cargo run --release -p tess-state --example figures -- churn 5000`: two million rows, of which one in 5,000 changes between two checkpoints. That is the ratio of 100 million rows
with a checkpoint every 20,000 calls. Each is the last quarter of a million changes in one run.

A change rewrites its bucket and about twelve branches of 121 bytes, which is 2.3 KB before any cleaning. Cleaning then moves live leaves out of old segments, and **each moved leaf rewrites its path too.**

## More garbage

| Each row adds to the one above | Bytes a change | Peak on disk, times the live data |
|---|---|---|
| Before: clean from 1.5 times the live data | 9,311 (its first quarter of a million, so at least that) | 1.51 |
| Clean from 1.9 times | 5,247 | 1.90 |
| Branches in segments of their own | 4,316 | 1.90 |
| Move a bounded amount in each checkpoint | 4,292 | 1.97 |
| **Clean from 1.8 times, and as many segments at once as there is room to move** | **3,243** | **1.96** |

Branches die much sooner than leaves, so their segments are nearly empty when they are cleaned. That costs a second sync in each part of a checkpoint.

The last row was a surprise. We tried smaller segments to waste less room, and the cost *rose*, to 5,632. One segment's live leaves are spread thinly over the keys, so each needs six branches of its own.
Many segments' leaves share their paths. These were tried on top of the fourth row (commits b5f7462d and a21796b1):

| | Bytes a change | Peak |
|---|---|---|
| segments twice as large; four times | 3,448; 3,087 | 2.00; 2.03 |
| free a further 15% of the live data each time; 30% | 3,202; 2,960 | 2.03 |
| choose by age as well as emptiness, as LFS does | 3,484 | 1.97 |
| both of those, from 1.8 times | 3,217 | 2.03 |

Age adds nothing once many segments go together. A fixed further share overshoots twice the live data, which is why the rule goes by the room that is left.

## Cleaning a large, cold state

Cleaning moves what has not changed for longest, so it reads from the disk. It did so on the executing thread, one record at a time, and emptied whole segments in one checkpoint. In 9 GB that would be about a million reads.
Now a checkpoint moves at most twice what has changed, and eight threads read the next 2 MiB of that after each part.

The first version let the disk grow to 2.35 times the live data. Cleaning goes through the keys in order, and each checkpoint chose new segments and so began again at the left. A checkpoint that stops early now hands
its segments on to the next, and may move eight times as much while the disk is over the limit.

When to read took three tries. Each was run once, on a busy machine, as `gatehouse-rows --rows 10000000 --memory-mib 128 cold` with 7,500 calls and 5,000 reads a second. The figures are for spans of 20 s while cleaning was due:

| The threads read | Records a second that the executing thread waited for | Calls' p99, ms | |
|---|---|---|---|
| a whole checkpoint ahead | 15,000 to 40,000 | 202 to 7,096 | The nodes were evicted again before they were moved. |
| the same, and cleaning stops where they have got to (cf64ec9d) | 700, then 36,000 | 192 to 8,058 | It hardly cleaned until the disk was over its limit. |
| **just ahead of each part, which ends after 64 reads of its own** | 500 to 1,100 | 169 to 179 | |

The machine's load explains some of the long waits in the first two rows, but was as high in the third. There the node wrote 1.9 to 3.2 KB a call, with its log, and its segments peaked at 1,640 MB for about 800 of live data.
Cleaning has not been run on 100 million rows, which takes 18 GB of disk.

## Appending changes, and merging later

Checkpoints could append only the changed rows, at about 70 bytes each, and write the trie more rarely. We did not build that, but its merges are today's checkpoints at a longer interval, which we measured:

| One row in so many changes between merges | Bytes a change, without the 70 | With 100 million rows, a restart must apply |
|---|---|---|
| 5,000 | 3,243 | 20,000 changes |
| 500 | 2,551 | 200,000 |
| 50 | 1,311 | 2 million |

Each of those changes needs two or three cold reads. So by calculation the target would cost a restart over a minute, where 5 s are promised, and 3 GB of memory that cannot be evicted. Within 5 s it would save a fifth.

## Leaving out the child that comes just before

A branch that is written straight after one of its children no longer repeats that child's hash and place. It takes 47 or 59 bytes instead of up to 121. We had expected that scrubbing and salvaging would then have to check runs instead of records.
They need not, because such a branch's place takes in its child's bytes too: records overlap, and each can still be checked alone.

| One row in so many changes | Before | Now | Peak on disk |
|---|---|---|---|
| 5,000 | 3,243 | **2,332** | 1.94 |
| 1,000 | | 1,990 | 1.94 |

A read hashes the whole record, and one rotten byte loses all under the record's top. So a record ends at about nine branches. Old records are read as they are, and the manifest's format is now 2.

## Packing buckets

A bucket's record now has each entry as its difference from the one before: a mask for each eight bytes, and then the bytes that differ. That removes shared prefixes, lengths and zeros alike. A bucket that would not shrink is written as before, and so is a
download, since rule J6 compares its size with what was fetched. The manifest's format is 3.

LZ4 was ruled out unbuilt, because the executing thread needs each record's length. Counting that takes [0.25 ns a byte](checkpoint-stall.md#the-executing-threads-share).
The benchmark's values were mostly zeros, which would have flattered this, so they are now random.

| One row in so many changes between checkpoints | Bytes a change | Peak on disk, times the packed live data | With 100 million rows, that many changes are |
|---|---|---|---|
| 5,000, before | 2,332 | 1.94 | |
| **5,000** | **2,125** | 1.92 | 20,000 |
| 1,000 | 1,842 | 1.96 | 100,000 |
| 500 | 1,738 | 1.88 | 200,000 |
| 200 | 1,712 | 1.58 | 500,000 |
| 100 | 1,328 | 1.64 | a million |

The lower rows are also the cost of appending changes and merging later, less 70 bytes. That design meets 1.5 KB only with most of a million changes unmerged. By calculation a restart would then make two million reads, which take 20 s.
A bucket and its cleaning alone come to about 1.4 KB, so no design that rewrites a whole bucket for each change can meet the target.

## What is left

By calculation, a change now writes 690 bytes of bucket, 720 of path and 720 for cleaning. None of these was built:

| | By calculation | Why not |
|---|---|---|
| Write a bucket as its changed rows and the place of an older record | 1.3 to 1.7 KB | Half of all cold lookups would take one more read, and [reads are what a cold node runs out of](bugs/bug-330-cold-state-collapses.md). |
| Buckets of half the size | 1.5 KB | Every root changes, and the state [takes a third more memory](state-trie.md). |
| Put those changed rows in the run of branches above the bucket, which a lookup reads anyway | about 1 KB, with no more reads | It is the best that we know. But each new leaf must remember its older record, which costs the executing thread a cache miss, and a leaf would lie in two segments, which cleaning, scrubbing and salvage all assume it does not. |
