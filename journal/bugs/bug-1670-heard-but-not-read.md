# Bug 1670: fast clocks that start first date a block a minute ahead

**Who found it.** The owner of the fault tests, when `clocks_that_are_heard_first_do_not_drag_block_time_ahead` failed in one build and passed in the next.

**How it showed.** After a power cut, n - f nodes start, of which f + 1 have fast clocks. The others start 0.9 s later. With other seeds, that story notarizes a block dated 60 s ahead in 3 of 40 runs of seven nodes, and in 2 of 12 runs of thirteen.
We first suspected the simulator's new write buffer, but the same seeds fail without it. It has not been shown on real processes.

**Cause.** `Clocks::agree` takes the missing peers for dead a second after it has read a quorum's clocks. A reading needs an echo, so a peer that has just started can have been heard by then, and not yet read.

**Fix.** Give each peer that is first heard within that second another in which to be read. Later ones must not count, or liars could keep the wait going.

**Test.** `clocks_that_are_heard_first_drag_block_time_ahead_in_no_seed` failed without the fix, and now passes its 200 seeds.

**Cost.** A node that starts with a wrong clock can be overruled up to a second later.
