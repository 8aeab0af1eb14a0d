# A sale of 30 minutes

**A record** of sales of 30 minutes, and of what grew in them, and not a decision.

The line Age wants memory, restart time and bytes written for a call to be within 10% in minutes 10 and 30.

## Why the state grows

Each new pair of a user and a cell adds a nonce of 52 bytes, which is about 4,000 a second in a subnet of the launch. Calls do not expire, so removing a nonce would let an old call run again.

| Option | Verdict |
|---|---|
| Calls that expire | It changes what clients are promised, and the sale's rules fix the nonces. Not built. |
| Evict whatever has lain unused for a minute, even with room to spare | Memory would look flat, and the node would only be slower. Not built. |
| **State a memory that the test's state fills** | Chosen. The sale has a hundredth of the launch's state, and the launch's 25 GB fill their 2 GiB from the start. The target lets a subnet's stated memory differ between lines. |

With the default 2 GiB, a node of that sale [grows with its state](checkpoint-cost.md#a-long-sale) until the cache is full.

## The first run

`drill soak --scenario age` ran once at 6e07b9f0, with 256 MiB stated and the disks on ext4 in memory. The machine's load average was 20 to 200. All 13.5 million calls and 27 million reads were answered, and no promise was broken.
**It missed all three limits.**

In minutes 9 to 11 the sale fell 40 s behind, while the load average rose to 130. We then raised its priority. So minute 10 says little, and we sampled the others too.

| Minute | 7 | 10 | 14 | 20 | 25 | 29 | 30 |
|---|---|---|---|---|---|---|---|
| memory, MB | 601 | 660 | 738 | 764 | 784 | 809 | 825 |
| written for a call, bytes | 986 | 835 | 1,206 | 1,218 | 1,303 | 1,318 | 1,376 |
| of that, the log | 231 | | 244 | 238 | 237 | 233 | |
| a restart, s | | 3 to 43 | | | | | 1.3 to 7.4 |

In minute 10, two nodes were killed again before they had served.

Even from minute 14 to 29, memory grew by 9.6% and bytes by 9.3%, so a quiet run would probably miss too. Memory grew by 5 MB a minute **with the cache full**, and we have not found whether that is a leak or the allocator.
The drill now reports it apart from the cache. Bytes grow because fewer of a checkpoint's nonces share a bucket, and cannot pass [what a lone change writes](write-amplification.md).

## What grows

Four nodes of 2aa230a9 played `--scale 0.06 --memory-mib 96` for 18 minutes, and one grew from 335 to 470 MiB with its cache full. We copied its heap near the end, and added up the allocator's page headers.

| | MiB |
|---|---|
| resident | 453, nearly all in huge pages |
| in pages that hold any block | 316 |
| in live blocks, the cache among them | **164** |
| freed by another thread, and not yet collected | 22 |

So we see no leak. Pages for buckets were half empty, since the cache turns from large rows to small ones. And prefetching had begun as the nonces outgrew the cache, with 32 threads that held about 3 MiB each.
Threads are now woken in proportion to the reads that are expected. That gain was not measured by itself.

## The second run

The same drill ran once at a6c6da4c, ahead of other work, at a load average of 30 to 180. Every event was answered, and no promise was broken. **It missed all three limits again.**

| | Minute 10 | Minute 30 | Difference (10%) |
|---|---|---|---|
| memory, MB | 711 | 861 | 21% |
| a restart's mean, s | 5.0 | 6.7 | 34% |
| written for a call, bytes | 1,126 | 1,404 | 25% |

One node had 622 MiB before minute 10, about 690 from minute 14 to 23, and 757 before minute 30. Serving the restarted nodes then added 86.
Two restarts took 11.0 and 12.5 s, where 10 are allowed, and holds took 1,209 ms (1,000). In the log that we read, the node chose a snapshot, which took 6 s, for 117 blocks that it usually replays in two or three.
`snapshot.when` still counts a replay by its gas, where checkpoints count its time. That is the next thing to try.

## The third run

`age-full-cache` ran once on version 14 (0c651ef2), with priority, at a load average of 20 to 190. Every event was answered, and no promise was broken. **It missed all three limits.**

| | Minute 10 | Minute 30 | Difference (10%) |
|---|---|---|---|
| memory, MB | 758 | 899 | 18% |
| a restart's mean, s | 4.8 | 2.7 | 43% |
| written for a call, bytes | 1,062 | 1,346 | 27% |

**Restarts do not age.** This time the later ones were quicker. Eighteen took 0.8 to 3.7 s, and six took 7.7 to 11.7, four of them in minute 10. So the figure says how many slow ones fell into each minute. Two passed the 10 s that are allowed.
The logs do not say why they were slow. We take it to be the choice of a snapshot, as above.

**Bytes level off, but late.** A node wrote 320 MiB in its second minute, 435 in the ninth, 523 in the twentieth and 550 in the 29th. The cause is the one above, and we did not change it.

## What grows, block by block

In that run we added up one node's allocator pages every minute, by block size and by thread. All figures are MiB.

| | Minute 9 | Minute 29 | |
|---|---|---|---|
| anonymous memory | 645 | 751 | 849 at the end of minute 30 |
| in no page of the allocator | 135 | 193 | freed buffers of checkpoints, and the rest of huge pages: bugs [1922](bugs/bug-1922-checkpoint-parts-grow.md) and [1924](bugs/bug-1924-freed-memory-kept-for-a-minute.md) |
| pages of buckets of 640 to 1,024 bytes, and what is live in them | 144 and 140 | 216 and 145 | bugs [1921](bugs/bug-1921-cache-spread-over-threads.md) and [1925](bugs/bug-1925-half-empty-pages.md) |
| pages of the opening state's large rows, and what is live | 85 and 30 | 0 | bug 1925 |
| the table of nodes, but for its smallest chunks | 72 | 100 | 120 after serving the restarted nodes: [bug 1926](bugs/bug-1926-slots-are-never-given-back.md) |
| the index of outcomes | 34 | 41 | [bug 1923](bugs/bug-1923-outcome-index-creeps.md) |

So nothing leaks, but much was held that the budget did not count. We had put the last steep rise down to the prefetching threads, of which a node gained 14 from minute 23 to 30. The leaves that they loaded also left holes among the executing thread's.

## The broken promise of version 13

The record of [that run](drills-of-version-13.md) was not kept, so the promise cannot be named for certain. It had exactly one violation beside 360,984 unanswered events.
The checker lists up to eleven for each promise, so it was one incident, and not something about each of those calls. One stall of the subnet (P7) fits that, on 18 cores that five drills shared. No later run has broken a promise.

## After the fixes of memory

`age-full-cache` ran twice more, beside builds and tests. Neither run broke a promise or left an event unanswered.

| Build | Memory | Restart | Bytes for a call |
|---|---|---|---|
| Bugs 1920 to 1925 fixed. Its driver was starved, and ran up to 75 s late | 24% | 16 of 24 late | 60% |
| 359197b3, with priority over all other work | 641 to 711 MB, 10.9% | 1.48 to 1.53 s, 3.4% | 1,085 to 1,362, 26% |

So restarts now meet their limit, memory narrowly misses it, and the bytes are as before.

## One node, before and after pages and twigs

`onsale --subnets 1 --nodes 1 --scale 0.125 --memory-mib 256 --seconds 1800`, once each, on a busy machine. These are means of the resident MiB over two minutes. The cache was at 221 to 241 throughout.

| About minute | 5 | 9 | 13 | 17 | 21 | 23 | 29 |
|---|---|---|---|---|---|---|---|
| old layout, ended early | 585 | 589 | 600 | 626 | 635 | 637 | |
| an early build of the new one | 581 | 586 | 607 | 627 | 656 | 667 | 710 |

**Memory still grows, by 21%, and we have not found most of the cause.** It is not the pools of threads, as we had supposed: the growth began in minute 10, and the first dry runs after the start came in minute 19. Nor is it the unused part of huge pages, since only 22 of 600 MiB were zeros.
No gauge of memory grew, but the state did, from 411 to 648 MB, and reads of the disk with it. [Memory by size](memory-by-size.md) has the cause, and its fix.
