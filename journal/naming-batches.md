# Naming batches: quickly, and without giving liars an opening

**Current.**

## The problem

Two problems pulled in opposite directions.

**Liars could keep every call out.** A maker named any batch that was valid for itself. A liar showed each honest maker a
batch that nobody else had, and voted for the block, which made it look like a holder. Voters asked holders one at a time, in an
order that the liar could grind, and the liar could also lengthen their wait by sending duplicates. An honest block took
3.2 s to become valid, against a rank delay of 150 ms. On real nodes 52,527 calls went unanswered, and
`onsale --faults adaptive` on the unfixed code (b14bb6e) had holds of 40 s.

**Holds waited for attestations.** A batch could be named only after f + 1 nodes had checked it and said so. That was 47 ms of
a hold's 227, and it made rounds shorter than 60 ms pointless.

The usual cure for the first problem is to name a batch only once 2f + 1 nodes hold it, as Narwhal does. That makes the
second problem permanent.

## The options

| Option | Verdict |
|---|---|
| Name a batch only after a quorum has acknowledged it | Adds a one-way trip to every call, and liars can still hide it from f honest nodes. Kept for large batches only |
| Stop naming an author once its batches have had to be fetched, as Aptos's Quorum Store does | Not built. The maker hears only requests, and liars can request an honest author's batches to frame it |
| The maker sends along whatever a peer has not acknowledged | Not built. In a good round nothing has been acknowledged yet, so it would send every batch twice |
| Vote on the prefix of a block that one holds, as Raptr does | Not built. It changes what a notarization means, and so the safety argument |
| **The maker answers for its block** | Chosen |

An honest maker holds all that it names, so a voter that lacks a batch asks the maker, at once. No liar is on that path. The
liars can then cost one round trip, and the bytes that the maker must send. To bound those, a maker names only 64 KiB of each author's
without a quorum's acknowledgement. The rule has no memory, so there is nobody to frame.

For signatures there were two designs. The old one checks before a batch is named. The new one lets a vote vouch only for
holding the batches, and settles signatures while the votes travel. An invalid batch is then finalized, and left out of execution by
everyone. Both are on main: the old one is 76d73a8, and the new one replaced it in 7d4c794.

## The figures

One subnet of 13 at 3,750 calls a second for 15 s, on an 8-core EPYC VM, one run each. Median and worst-window p99 of a hold, in ms.

| | Check before naming | Check after the vote |
|---|---|---|
| rounds of 50 ms | 185, 241; 3.2 cores | 167, 201; 3.0 cores |
| a round trip of 150 ms | 735, 941 | 692, 784 |

In the simulator, with four liars of 13 and 100 calls a second, two seeds each:

| Strategy | Before | After: p50, p99 | Longest pause in finalization |
|---|---|---|---|
| none | | 150, 180 | 60 ms |
| capture | no call answered | 190, 600 to 650 | 250 ms |
| stall | 15.7 s without a finalization | 190, 660 | 250 ms |
| withhold | p99 6.9 to 10 s | 150, 220 | 130 ms |

What is left of the p99 under capture is the client's own wait before it tries another replica, since those liars also drop calls.

## What it costs elsewhere

- A liar can put a forged batch in a block. It wastes that room, and every node checks the batch for itself, a timeout late.
  Its author's batches are then left out for 8 s.
- A node that replays its log or fetches old blocks now checks their signatures, at about 6 µs a call.
- A batch above 64 KiB waits one more round. An author reaches that at about 7,000 calls a second.

Something was gained as well: a batch that no block names is never checked, so a flood of batches costs no signatures.

## What was removed

The fetch's learned patience, its own list of silent peers, the learned lead, the maker's wait for attestations, the shifts of
checkers by the clock, the store of early attestations, and the set of recently seen calls with its expiry. That set kept a hedged
call from being carried twice, but a liar could use it to keep a call out, and it had needed two more rules against that. A
duplicate costs about 10 µs, so now only a call that has an outcome is left out.

## Wrong guesses

- We removed the maker's wait for late batches, since at 50 ms a fixed margin does as well. At a pace of 120 ms on a crowded
  machine it does not: about 7% of batches miss their block, and holds were 480 ms against the old code's 390. A wider margin did
  nothing (486). Timing batches by the last block's date, and not by when a busy node saw it, took 25 ms off the median and
  left the p99 at 470. The rest seems to be authors whose own timers fire late. This is still open.
- At a 150 ms round trip the first version sealed when the last block arrived, which is already too late for the next. Holds
  were 873 ms. A batch now aims at whichever block it can still reach.
- A node takes its own batches for valid. The fuzzer's stand-in for signatures did not cover batch verification, so the other
  nodes rejected an honest batch. Before, that only kept the batch out of blocks, and nobody noticed. Now it made the author
  diverge, which is how it was found. Any such disagreement about a signature would show the same way.

## A call that was turned away and ran

The short `slow-execution` drill failed in 4 runs of 12, because more calls ran than had replies. There were two causes.

- A node told its client of any block that turned the call away, even when that was another node's copy and its own was still to
  come. It now reports only its own copy. We thought that was all, but 1 run of 12 still failed.
- A block that was finalized in the poll in which a node made the next was in neither the unfinalized chain nor the pool's
  record. The maker named its batches again. Consensus now shows it such blocks, and 24 runs of 24 passed.
