# Ranking: skipping silent makers, and demoting bad ones without trusting liars

**Current.**

This replaces the bench of [weak-makers.md](weak-makers.md).

## The problem

With four nodes down a hold's p99 doubled. Three things caused that.

- A dead maker cost a rank delay of 150 ms at its first turn, and again at each trial, which gave a benched node the first rank at
  every 32nd height. That alone was a spike every 4 s.
- The bench recorded only who had lost a round. A maker that was late but won, that named one worthless batch, or that equivocated
  and won, was never benched.
- Liars who could make honest makers lose had them benched too.

## The options

| Option | Verdict |
|---|---|
| Keep the bench, and add a proof of equivocation to blocks | Covers one of the three ways to stay off it, with a rule for each of the others still to come |
| Let each maker judge its parent's maker | A liar then demotes whoever came before it |
| Private suspicion | Nodes that disagree about the first maker vote for different blocks |
| **Each block carries its maker's opinion, and f + 1 opinions demote** | Chosen |

An opinion can rest on anything that its maker saw at first hand, since it counts only when an honest node shares it. So lateness,
omitted calls and equivocation all go through one rule. At most f nodes are demoted. That makes a false demotion harmless, and so
the penalty can be long (8 s) and needs no trials.

Opinions take about six rounds to agree, which is too slow for a crash. So a node also does not wait for a maker that has voted in
neither of the last two rounds. That is private, which the earlier page argued against. But it leaves the ranks alone, and a node that
has stopped voting has stopped for everyone. A liar can use it to split a round, which it could already do by being late.

## The figures

Bare consensus in simulated time, as in the earlier page: four bad makers of 13, 20 trials. Median p99 (worst trial) in ms, from
when all nodes know of a call to its finalization. The bench's figures are at its pace of 120 ms and the new ones at 50, so compare
each row with the first.

| Four makers are | Bench | Opinions, and skipping the silent |
|---|---|---|
| well | 155 (155) | 105 (105) |
| crashed | 305 (358) | 108 (168) |
| slow | 305 (315) | 108 (170) |
| late by about 150 ms | 421 (653) | 107 (268) |
| withholding their batches | 303 (355) | 227 (320) |
| making empty blocks | 272 (415) | 155 (212) |
| equivocating | 313 (379) | 227 (323) |

## What liars can still do

They can be late by just under a rank delay, and leave out the batches of up to half the authors, without being demoted. We tried
on paper to catch lateness sooner. Any lower threshold can be reached by an honest maker whose parent was hidden from it, so it
would let liars frame honest makers. The ranks are also known some rounds ahead, so liars can behave until they have several turns in a row.

## What changed around it

A node now joins any block that has f + 1 votes at once, where it used to wait for a stalemate. Once f + 1 have voted for a
rival, that height cannot be finalized directly anyway. And a block with batches makes the next round busy for everyone. That costs
one empty block after each burst of calls. Without it, a liar could show work to everyone but the maker of an idle round, and so have it blamed.
