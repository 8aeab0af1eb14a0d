# Finality on the votes of all n

**Current.**

**The problem.** Since [bug 28](bugs/bug-28-later-liar.md), a block was final only after a third vote. That cost every call a trip, a buy three, and every round a broadcast, a signature and a quorum's check.

## Why all n votes to finalize are enough

The third vote guards against one story: a height has a finalization and a notarized rival, because up to f voters forgot their votes and up to f others later began to lie. A rival of a *unanimous* finalization
needs n - f such voters, and there are at most 2f. The signer's model checks exactly that in every state, beside its older properties. Its control `NoConfirmation` is the same rule with one vote fewer, and forks.

**The stop nearly broke it.** Past an upgrade's stop, nodes go on voting to finalize, since a descendant's finalization may be the only evidence for the stop's block. All n such votes would have made that descendant final. The handover's model finds that fork (`UnanimousAfterLast`).

| Mend | Verdict |
|---|---|
| A node with a stop ignores unanimity above it | A wiped node runs without its stop, and would follow such a proof |
| One node, chosen by the height, abstains | It may be a liar, or be needed for the quorum |
| **A step of its own past the stop,** which promises the same and is never unanimous | Chosen. A subnet whose nodes disagree about the stop could confirm nothing before either |

## The nodes that miss the last vote

A liar can give its vote only to some nodes. Those are done, and never confirm, so the rest are short of a confirmation. The plan was to send the vote to confirm anyway, along with the next vote.
That costs a signature and twelve messages in every round, and under attack the rest wait for the next round. Instead a node answers a vote to confirm with the unanimous finalization. That costs nothing in a good round, and one trip under attack. Only this was built.

A node holds its own vote to confirm back for 5 ms, and only if all n voted for the block. All the signatures are then checked as one batch. No other wait was tried.

**A surprise.** Two stories of a node that returns to a busy subnet failed. That node votes as it catches up, so rounds were unanimous and quicker. The others' execution, which had idled between blocks, was now full, and
the node gained nothing on them. So unanimity is not counted while any node asks to be passed over.

## What it gains

In the simulator's [counts](counts.md), by itself:

| | Before | After |
|---|---|---|
| a hold's trips: median, p99 | 10.3, 12.0 | 9.3, 10.9 |
| a round's writes, for each node | 48 | 36 |
| its signatures made and checked | 4, 24 | 3, 20 |

[Fewer trips](fewer-trips.md) has the waits, calm and faulty, beside those of the other changes.
