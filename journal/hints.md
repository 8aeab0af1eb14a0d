# Five trips in place of seven

**Current.**

**The problem.** On a quiet machine a quarter of the launch had holds of 210 ms and buys of 465, where 200 and 450 are needed. On separate machines [the way into a block](where-the-time-goes.md) took 95 ms against a limit of 48.
Three of a hold's seven trips are consensus, and one carries the shares. Two are the client's. The other two only pass the call on, from its replica to the maker, and the certificate back from that replica.

## Options

| | Verdict |
|---|---|
| Voters complete a block with the batches that were sealed as it was made | Reasoned about. One late batch would split the round, and votes on a prefix would change the signer |
| A block in every trip, on a parent that is not yet notarized | Reasoned about. Three times the signatures, headers and hashing, on machines that are short of CPU already |
| Execute on a finalization, and let the certificate be the third vote | Reasoned about. It hides 15 ms whenever a node is slow, but executes a block that is [not yet final](bugs/bug-28-later-liar.md) |
| Several small batches a round, the first copy to the maker | By arithmetic 5 ms, for several times the batches |
| Pools learn the ranks and the beat, and aim at the maker | The plan that we [had turned down](missed-blocks.md). It needs a forecast two rounds ahead, from a source that may lie |
| **Each maker invites calls for itself** | Chosen. The pool keeps no clock and no ranks, and a liar can speak only for itself |
| **Replicas send their shares to the pool too** | Chosen. The usual proof still follows, so nothing depends on it |

Consensus is unchanged, and a replica that nobody asks for hints behaves as before.

**An invitation is late on purpose.** A call that reaches the last maker after its block goes into that node's batch, and is in the next block all the same. One that reaches the next maker too soon has waited a round in vain. So the timing may be 30 ms late at no cost.
That is also what ends [the batches that miss their block](missed-blocks.md): only the stragglers still travel in one.

## What each gains

One subnet at 2,400 calls a second on four cores of a busy machine, once each. They are a hold's median and worst-window p99, in ms.

| Neither | Invitations | Shares | Both |
|---|---|---|---|
| 163, 211 | 145, 197 | 144, 187 | **132, 178** |

a5714b15, which has a switch for each, ran with neither and with both in turn on a quiet 32-core EPYC without IFMA. The sale is `--subnets 4 --scale 0.25` with the seeds 91001 to 91003, for 12 s, or for 35 s with `chaos`.
Every event was answered, and every record passed. The host withheld 30 s of CPU in the first run without hints, and 1 to 4 s in the others.

| | Without | With | Must hold; aim |
|---|---|---|---|
| hold, median | 175, 173, 173 | 139, 139, 138 | |
| hold, p99 | 246, 209, 208 | **181, 183, 182** | 200; 175 |
| buy, p99 | 534, 467, 464 | **441, 444, 443** | 450; 400 |
| nodes' and driver's cores | 15.9, 16.5, 16.3 | 16.5, 16.9, 16.7 | |
| `chaos`: hold, p99 | 334, 318, 316 | 292, **346**, 261 | 300 |
| buy, p99 | 841, 666, 685 | **656, 701,** 628 | 650 |

A typical hold's way into its block now takes 49 ms, and the slowest 1% take 99. At a pace of 42 ms, one run gave 177 and 419 for 1.5 cores more. With `--bots` one gave 436 and 925, and no hold or buy took over 1.1 s.

In the simulator's counts a hold takes 7.0 trips at the median and 9.2 at p99, under bounds that had been 9.5 and 11.2. A round has two or three batches in place of up to 13.

## What it costs, and what went wrong

- **The maker sends the whole block to twelve peers.** In the simulator, with calls of 2 KB on links of 60 Mbit/s, the median was 210 ms with invitations and 158 without. So a maker pauses after two slow blocks. Each node finds that out for itself, which took 14 s there.
  Our first test of slowness compared with the estimated round trip, and never settled: the block's own queue had raised that from 32 ms to 80. It now uses the least of late.
- **A failed maker holds a whole round's calls.** It holds no more than its share on average, but they come in one lump. In one sale with `chaos`, two turns of a mute maker had 526 of the 1,300 holds that took over 255 ms, and they took up to 553.
  So a pool now sends a turn's calls on as soon as its height is signed without them. With the same seed that node's turns then had 14. The machine was busier in that run, so its p99 was no better: 302 against 286.
  Such a call goes to one more replica and not to f, so it may meet a second liar: with four mute makers the simulator's slowest call took 582 ms.
- **Makers waited out their grace in vain,** by our reading of the rule, for the batch of a node that had been busy only because of its turn. That node is now forgotten when its block is final.
- **A run of one key's calls** would overtake itself at each change of maker. Only its first goes to the maker.
- **Where distances differ, the maker is no shortcut,** since the answer comes back from it too. So World gains nothing, and Europe little. Neither was measured.
- A pool below 512 calls a second gets no hints. With 256, each replica of 76 subnets would have written to 52 drivers in every round.

## Credit for gateways: not built

An invitation says how many calls it is for, but a node that is overloaded states no credit. A gateway that refused calls by such a number would refuse people and bots alike, since only the nodes count a caller's calls over the whole subnet.
A pool would also keep its line of waiting calls, so `backlog.rs` and `spaced_reads.rs` would stay. All that it would save is the refusals, which cost a node no signature check once its queue is full.

## Still to be asked of separate machines

Do hints take as much off there? Slow machines could set off the makers' pauses, or the pools' early hedges, in error. `tess_invitations_total` should rise by one for each block.
