# What a node keeps, and how often it writes it

**Partly replaced:** the allocator's longer delay is [gone](bugs/bug-1924-freed-memory-kept-for-a-minute.md).

## The problem

At the launch's load a node grew by 5 MB a second. On a 32-core EPYC VM the kernel spent 7 to 9% of the machine on zeroing fresh pages,
about 3 µs for each KB, since the VM gives free pages back to its host. Checkpoints wrote about 140 MB/s beside the logs.

By arithmetic, a call leaves about 500 bytes of batches (its own bytes, its parsed form, and two copies of its share of the streams),
80 of outcomes, 37 of their index and 60 of nonces. The batches stayed until a checkpoint pruned the log, which took 15 to 45 s.

## Batches

| Option | |
|---|---|
| Keep only their bytes | Reasoned. It saves half, and rarer checkpoints would take that back |
| Read old batches from the log when a peer asks | Designed, not built. It needs an index and a fifth worker, since the log's thread must not wait for reads, and a node that comes back would wait for a busy disk |
| **Let them go once there is a pin to offer in their place** (J1) | Chosen. It needs no new message. While every peer keeps up, a node holds at most 5 s of batches. While one is away or says that it is, 15 to 20 s |

The price is that a node which loses what it had executed, by a rewind or a wrong root, now always needs a snapshot, where the blocks sometimes did.
A subnet of one node whose state is damaged before its log is first pruned must be restarted to replay that log.

## Checkpoints

Most of what a checkpoint writes is buckets that would have been written anyway after half the time. So a node passes every second turn (J8),
unless its log is already long. The limit is about what the busiest subnet executes in 30 s, so the longest replay at the launch is little longer than it was.
The other subnets' logs and replays are twice as long. Compressing the records was only reasoned about: it would save about 40% of the bytes, for CPU, which is as short.

**One empty block passed for a lull.** Any faulty maker can make one, and 16 MiB changes in a few seconds, so all of a subnet's nodes wrote
checkpoints again and again, together. A lull is now half a second without messages. No test covers this, since the simulator's states are too small.
Four sales of `--subnets 2 --scale 0.25 --faults lie` ran side by side on eight cores each, with 4 KiB in a cell and a pace of 130 ms. All missed the target.

| | Before | After |
|---|---|---|
| the checkpoint threads' samples in 14 s | 741, 644 | 97, 127 |
| a hold's worst-window p99, ms | 3,894, 7,953 | 3,757, 2,172 |

## The allocator

We had guessed that mimalloc's purging caused many of the first touches. In four sales side by side, zeroing took 3,294 and 4,413 samples with it,
3,183 without it and 3,906 with a delay of 15 s, so it did not. We set the longer delay all the same, because batches are now freed every 5 s and
that memory is wanted again at once. A node that has gone quiet therefore keeps its peak for about a minute.

## The result

`onsale --scale 1 --seconds 40`, one run each, 45 minutes apart. The machine was saturated in both, and **the waits did not improve**.

| | Before | With J1, J8 and the allocator's delay |
|---|---|---|
| the mean node's growth, MiB | 210 | 130 |
| the largest node, MiB | 896 | 699 |
| written to disk in the last 25 s, MB/s | about 350 | about 290 |
| replicas' cores, and of those in the kernel | 23.5, 4.6 | 23.4, 4.0 |
| a hold's median and worst-window p99, ms | 635, 1,440 | 657, 1,903 |

The VM's speed drifts more than that, so we also ran two sales of each build at once, as in the table of lulls but for 24 s without faults.
The new build had the middle sixteen cores, and we did not swap them.

| | Before | After |
|---|---|---|
| samples in zeroing pages, in 12 s | 3,724, 4,032 | 2,696, 2,799 |
| the largest node, MiB | 316, 285 | 228, 225 |
| a hold's worst-window p99, ms | 1,373, 1,560 | 939, 905 |

With `--subnets 2 --scale 0.25 --faults crash`, the slowest of eight nodes served 3.6 s after its start. With eight killed after 56 s of that load
and started a second later, the slowest took 4.3 s. Both runs had CPU to spare, and restarts on a full machine were not measured.
