# Reading the disk in parallel

**Partly replaced:** a thread for each read is now [reads in batches](batched-reads.md).

## The problem

With 100 million rows of 64 bytes that were not in the page cache, one node answered 2,516 of 7,500 calls a second, with a median wait of 18 s. It made 10,000 reads a second, which is what
the disk gives one at a time. Sixteen at a time it gives 74,000. Execution and proofs shared a lock, and each waited for the disk while it held that.

[Concurrent versions](concurrent-versions.md) let any thread load a record. What remained was to know a block's rows before it runs.

## Knowing the rows

| Option | Verdict |
|---|---|
| The cell's row, the nonce, and the prefixes that its module usually reads | The starting design; not built. It cannot name one row among a million. |
| Learn from past misses how a key is made of a call's arguments | Our first plan, until we read the benchmark: its cell computes the key from a number, as any cell may. |
| **Run the handler on another thread, and throw the result away** | Chosen. It finds any key, and those of the calls that the handler makes within its subnet. |

A dry run doubles a call's CPU time, and nobody pays for it. So it is done only while one message in four needs a record from the disk, eight calls share 800,000 gas, it never compiles a module, and its
threads have a low priority. It starts when the block's batches are logged for the vote. It is on after a start, which is all the warming that a restarted node turned out to need.

A client's read or subscription is first tried in memory, on the sockets' thread. If it meets a cold node, a second pool makes the whole proof.

Both pools are tokio's blocking pools, whose threads exist only while there is work. We did not try io_uring: each lookup is a chain of dependent reads with hashing between them, which is simplest as a thread.

## Figures

`gatehouse-rows` ran on a separate 32-core EPYC machine with the quick profile. It has one node, a round trip of 30 ms, and files that are dropped from the page cache every second. Old is 9170b04e, and new is fc96ce9b.

| `--rows 10000000 --memory-mib 64 cold 0:50000:4 7500:15000:12`, three runs each | Old | New |
|---|---|---|
| reads alone, answered a second | 3,938; 4,745; 4,428 | 31,323; 31,346; 31,922 |
| then calls answered a second, of 7,500 | 2,810; 2,404; 3,081 | 7,051; 5,992; 7,399 |
| their p99, ms | over 10,000 | 698; **3,515**; 381 |
| reads beside them, of 15,000, and their p99 | none in time | 14,986, 14,950, 14,938; 41, 48, 41 ms |

The first step overloads the node on purpose, and the old one had not recovered when the second began, so its figures for that are worse than from rest.

| `--rows 100000000 --memory-mib 512 cold`, new, one run | Calls/s; p99 | Reads/s; p99 | Read from the disk | Records that execution waited for |
|---|---|---|---|---|
| 7,500 calls and 15,000 reads, the first 10 s | 7,400; 194 ms | 14,934; 45 ms | 330 MB/s | 1,607 of 130,864 a second |
| the next 20 s | 7,461; 167 ms | 14,959; 45 ms | 282 MB/s | 1,037 of 94,441 |
| the first 8 s after a restart, which took 1.2 s | 7,457; 181 ms | 14,953; 128 ms | 425 MB/s | 12,262 of 165,050 |
| 40,000 reads alone | | 28,757; overloaded | 425 MB/s | |

That disk gave 10,936 random reads of 4 KiB a second one at a time, and 73,819 sixteen at a time, which is 302 MB/s. A record's read often spans two pages, and we counted bytes and not requests.
So the node took more bytes from the disk than that probe did, but we cannot say how near it came to the disk's limit in requests.

The two pools were measured only together. Reads alone use only the pool for proofs, which is therefore what took them from 4,400 to 31,000.

With faults, `onsale --subnets 2 --nodes 4 --scale 0.06 --live --cold --memory-mib 32 --faults chaos --seconds 45` passed the checker in one run on a busy machine. Holds waited 415 ms, and the slowest of nine catch-ups took 0.9 s.

## Measured again

With [fewer checkpoints](checkpoint-cost.md) and the fix of [bug 331](bugs/bug-331-old-versions-fill-memory.md), 10 million cold rows took 7,500 calls and 15,000 reads a second at p99s of 160 and 159 ms. Those are two spans of 10 s in one run,
on a separate machine, from rest. A restart took 0.7 s.

Reads alone came to 31,595 a second again, and made 42,800 reads of a disk that gave 101,000. Four runs on two builds agree within 2%, which points to a limit on one connection, and not to the disk.
The benchmark now has eight, so the gain below is the benchmark's and not the node's. `--rows 20000000 --memory-mib 64 cold` ran on 16 cores of a shared machine, with three spans of 3 s in each run. The disk's count includes other processes' reads.

| Reads offered a second | Answered | Their p99, ms | Reads of the disk | Of what a probe got |
|---|---|---|---|---|
| 80,000 | 77,204; 76,728; 77,246 | 165; 144; 145 | 84,724; 85,082; 83,959 | 71 to 72% of 118,718 |
| 110,000 | 91,205; 85,303; 83,847 | 720; 872; 954 | 95,904; 91,111; 89,857 | **84, 80 and 79%** of 114,039 |

The target is 80%. An earlier run with an unoptimised client, on the same machine while it was busier, got only 24,500 to 45,500 answers.

## 25 GB on one node, and 10 GB to a second

These ran once at bf0a66cc, side by side on a separate 32-core EPYC VM.

`onsale --subnets 1 --nodes 1 --scale 0.125 --cell-kib 4880 --users 1750000 --live --cold --width 4` met the first row for 60 s. Holds took **185 ms** in the worst window, where they had taken [1,150](bugs/bug-330-cold-state-collapses.md),
and buys 224. The node used 2.1 cores and 3,158 MiB, and wrote 2.7 KB a call with its log. Both the price of an opening (rule G10) and checkpoints had changed, and we cannot say what each gained.

**The copy failed.** A subnet of two had 10 GB of live rows, disks in memory, no load and `--link-mbit 1000`. One node was wiped, fetched at **22%** of its link, and had not finished when the run ended after 170 s. The subnet had no quorum
meanwhile, so the one call went unanswered, and the checker reported one violation, which we take to be that. We have no profile. A node keeps at most 16 requests open at a source, and one thread there reads each piece's records in turn, so a lone source is the likely limit. [It was run again](fuller-downloads.md).

## What is left

- **A handler whose reads depend on each other, or that needs more than the dry run's gas, still reads one row at a time.** So [bug 79](bugs/bug-79-one-message-waits-for-the-disk.md) stays open.
- A node that has just started dry-runs every call until its rows are warm, and so uses more CPU while it catches up. That has not been measured on a machine that is short of CPU.
- Timers, and messages from other subnets, are not dry-run. Nor is a row that a call finds only through what an earlier call of its block wrote.
- The proof of an old outcome, for a call that is sent again, still waits for the disk on the sockets' thread.
