# The checker

**Partly replaced:** holding the whole record in memory is now [sorting it on disk](second-target.md).

**The problem.** Decide from a record of 11 million events whether any promise was broken, in well under a minute, without
trusting the system or the driver more than is unavoidable. It was written from the documents, without reading the system.

## Replay by `seq`, not a search

A linearizability checker searches for an order that explains the replies. Here each reply states its place in its cell's
order, so there is nothing to search for: sort, replay, compare. A search was only reasoned about: one section takes 6,000
calls a second with thousands in flight, and the search is exponential in that number.

Cells are replayed apart, in parallel. A wallet takes each buy's verdict on trust, and the section's model judges that same
verdict, so nothing escapes between them. What separate replays cannot see is an answer that ran before its question, so one
more pass looks for a cycle among all the steps (P8). Money and tickets are also added up with no model at all, in case the
models and the cells share a misreading.

## A gap is a violation

A call that ran but whose outcome never reached the record leaves a hole in a cell's `seq`. Three options, all reasoned
about and only the last built:

1. Skip the hole. Then a message that ran twice, or a forged call that ran, passes: both look exactly like this.
2. Allow as many holes as there are unanswered calls, and guess which ran. With bots many calls never run, so the allowance
   would hide anything.
3. Allow none. The driver repairs every fault and waits for rest before its final reads, so it can collect every outcome.

The price of the third is that a run which never comes to rest fails, although the system may have been only slow. The
evidence says how many unanswered calls needed that cell, so a reader can tell the two apart.

## What the driver says is worked out again

`seen_height` is the driver's word, and a client that forgot to raise its floor would report the low floor and pass. So the
floor is rebuilt from all that the user had verified. Writing that down showed a hole before the first run: a buy's outcome
is certified by the wallet's subnet, so nothing raised the buyer's floor on the section's subnet, and a stale replica could
have shown the seat as free to the person who had just bought it. Steps' heights now count as seen (P6).

## Figures

On a 32-core Xeon VM that other builds were sharing (load average 80), a synthetic honest record of 10.8 million events,
2 million users and 40,000 cells (593 MB in three files) took 12.8, 17.6 and 13.2 s, with 23 s of CPU and 3.6 GB at the peak.
Nothing was tuned. Everything is held in memory; a record with bots, at 18 million entries, has not been measured.
