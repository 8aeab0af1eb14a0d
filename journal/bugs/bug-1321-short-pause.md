# Bug 1321: a pause of 7 s gave block time to a fast minority

**Who found it.** The tester of the fixes for bugs 703, 704 and 709, on real nodes. No release had it.

**How it showed.** Three clocks of seven were an hour fast, and two other nodes were paused for 7 s. Block time moved an hour ahead for good.

**Cause.** Every reading lapsed after 4 s. We had wrongly held that bug 703 demanded this, and had replaced the two tests that guarded against it.

**Fix (rule `time.clocks`).** A silent peer that agreed with the majority still votes against a time that is too far ahead for drift. See [the rule](../only-what-was-agreed-lasts.md).

**Test.** `silence_does_not_give_the_time_to_a_fast_minority`, in the consensus crate, and the simulator's two tests, which are back.

**Cost.** That page lists the costs, and what is left.

## What is left cannot be fixed

Take seven nodes whose clocks are all true. Two are switched off. In the next 100 s, three of the others gain 10 s on the last two, on their wall clocks and monotonic clocks alike.

- In one run, the three have fast crystals. Fewer than half of the clocks are wrong, so P14 demands that block time stays with the two.
- In the other, the two have slow crystals, as in [bug 703](bug-703-dead-clock.md). Only f clocks are wrong, so P14 demands that block time goes with the three.

The second run is the first with real time running a tenth faster. No node can read real time, so every node has the same readings and messages in the same order, and dates the same blocks.
The two demands are 10 s apart, so any rule breaks one. A rule can only assume a bound on drift, and ours is an eighth. A tighter one would guard for longer, but would fail bug 703's case, and any bound gives way in the end.

The proof is for clocks that drift apart. Clocks that *step* ahead after a long silence have a twin too: all five running crystals were slow, and three are then set right. A majority was wrong for a while in that twin,
but only f are in the end, and block time must recover.

So the rule is unchanged. `three_true_clocks_overrule_two_slow_crystals_beside_two_dead_nodes` has those inputs.

The proof leaves out a third course, which P14 allows: to make no blocks while the clocks disagree. But then f slow clocks would stop a bare quorum, which is bug 703. Today's rule errs only with over f wrong clocks, and that one would fail with f.

## So it is an assumption, and it is not silent

SECURITY.md assumes that while nodes are down, most of the clocks that still run are true. No node can tell which side is wrong, but each can tell that there are two sides. `tess_disagreeing_clocks` counts the peers that are over 500 ms from its own clock,
and `ClocksDisagree` fires after 30 s of that. In the run above the count rises after 6 s. A liar can raise it, and is then worth looking at too.

**Test.** `clocks_that_drift_apart_are_counted_until_they_fall_silent` takes the place of the test that demanded the impossible.

## An independent reading

**The argument holds.** We looked for an input that differs between the two runs. `steady_ms` shows steps but no drift, the dead nodes' last readings are the same in both, and clients' clocks are nobody's evidence.
Steps could be held back for longer than drift, but not for ever, because of their twin. That would only delay the harm.

**One claim was wrong.** This page said that a step of 10 s is held back for 76 s, so that the alert comes first. But the 76 s count from when the true clocks fell silent, and not from the step.
If two nodes have been down for an hour, three clocks that step 7 minutes ahead move block time at once. In the run above, block time is 3.6 s out when the alert fires. So the alert reports the harm and does not prevent it, as SECURITY.md now says.
