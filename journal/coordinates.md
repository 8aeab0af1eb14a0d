# An author tells its checkers what it has found

**Current.**

**The problem.** Five nodes check each call, and each of them finds the x of three points by a square root: the call's R, its key, and its pass's R. Without IFMA that is two fifths of a check, and
[the arithmetic is at its limit](signatures-on-avx2.md#a-sum-without-buckets). But an x is easy to test once somebody has found it, with 4 products in place of 275.

We had [turned this down](signatures-on-avx2.md#the-roofline), for its 96 bytes on a call of 213.

## Options

| | |
|---|---|
| Clients send each x | It would save the author's work too, but changes every client. Not built |
| In the batch | They would be hashed, logged, served and counted against a block, on every node and at any load. Not built |
| Only to the four checkers | 15% more bytes and not 45%. But the block's height chooses them, and a batch leaves before its block is known. Sending them later would add a trip. Not built |
| **In a message behind the batch, and only while CPU is short** | Chosen. The slack says so, and liars cannot cause any. A subnet with CPU to spare sends what it always did |

A false x is found out by the test, and costs its checker a twentieth more than none. So nothing rests on them, and a node that has IFMA neither finds nor uses them.

## What it gains

All on a busy Zen 4 VM with IFMA switched off. These are µs for a call with a new pass, in one process.

| Calls | 16 | 40 | 128 | 400 | 1,000 |
|---|---|---|---|---|---|
| version 18 | 47 | 36 | 27 | 22 | 21 |
| without coordinates | 35 | 28 | 22 | 19 | 18 |
| **with them** | 24 | 17 | **12.8** | **10.6** | **9.4** |
| `commonware`, with IFMA | | | 17 | | 11 |

In sales of two subnets, every second node ignored them. These are µs of the verifiers for a call, one run each.

| | Ignored | Used |
|---|---|---|
| 2,550 calls a second on each subnet, with a tenth of the CPU idle | 10.2 | **8.0** |
| overloaded | 13.8 | **10.4** |

## What it costs

- **CPU.** With every second node sending none, the voting threads took 16.22 and 16.21 µs. We could not measure the receivers' cost apart. By the price of other bytes it is 0.1 to 0.3 µs.
- **Links.** Batches take 45% more while there is slack. With links of 100 Mbit/s and too little CPU, holds took 571 and 1,333 ms with them and 617 and 1,538 without, as median and p99. A second pair, on a busier machine,
  gave 2,136 and 4,888 against 3,099 and 7,155. A subnet that is short of both CPU and bandwidth could lose, and we did not find one.
- **The simulator sends none,** since it checks signatures one by one. Only the tests of `ingress` and `crypto`, and real clusters, reach this code.
