# Gas prices cold leaves only

**Current.**

## The problem

Rule `gas.disk` priced each level of the trie between a key and the nearest listed node as a read. That was true of the old layout. With an index in memory a cold key takes one read, and a call of the sale paid for about seven.

## Options

| Option | Verdict |
|---|---|
| Price pages, which are what a node reads | Each node chooses its page size, and roots would differ. Not built |
| No list: a flat share of a read for every access of a large tenant | It needs no rows in the state, but a hot row would pay as a cold one does, and a tenant that reads only cold rows would pay too little. Not built |
| **List and price leaves** | Chosen. The hashes fix the leaves, so every node agrees whatever its layout or cache |

- A cell's own row keeps its reserved name in the list, for one read in place of three. We had meant to name its leaf like any other, but that takes a second descent for each message.
- Levels past 64 still cost a read each. A lopsided path needs a twig for every 31 levels, and the list does not count that memory.
- A list from version 16 needs no migration. Its rows and its leaves' names are unchanged, and its branches leave it in their turn.

## Figures

On 1.6 GB with 128 MiB, a call took 75,000 to 190,000 gas in three runs before, and 24,000 to 49,000 in three after. On 5.1 GB it took 60,000 to 69,000. The price rises as the list fills, which explains the ranges. The old layout's execution was not limited by gas at a width of 4, so this
change has no gain in waits of its own. It writes one name for a cold key where it wrote several.

## What it broke

A checkpoint falls due by the gas of the blocks since the last, which was taken as a bound on their time. With the lower price it no longer was one. On a saturated machine a restarted node replayed 339,000 messages, for 3.9 billion gas, in 28 s.
Each prefetched record now adds 20,000 to that bound, which would have counted those blocks about four times as high. Warm blocks count as before. One restart after that served in 2.1 s, but on a smaller state and a less busy machine.

## What is left

A unit of gas stands for a nanosecond, and a read for 20,000. A read that no dry run has foreseen took 80 to 145 µs on our disk, so a block of those takes four to seven times its gas ([bug 79](bugs/bug-79-one-message-waits-for-the-disk.md)).
