# Bug 1902: a restarted node fetched a snapshot in place of a short replay

**Found by** the drill `soak`. Of 24 restarts under load, 18 took 1 to 4 s, and six took 7.7 to 11.7 s, where 10 are promised. [An earlier run's log](../age.md) showed a snapshot of 6 s, for blocks that replay in two or three.

**Cause.** A checkpoint falls due by the time that blocks take, if that is less than their gas. But rule `snapshot.when` judged the same blocks by their gas alone, which is priced for the worst case. So a node took its own log for a long replay,
paused that for up to 5 s, fetched a snapshot, and then had to write a checkpoint before it served.

**Fix.** Both use one measure, `replay_gas`. Gas and time are averaged apart, since several blocks may be reported at once, and the later ones then seem to take no time.

**Test.** `a_replay_counts_for_its_time_but_never_above_its_gas`. Without the fix it fails, since a replay of one second counts for 15 billion gas, and not 1.5. The simulator charges a nanosecond for each unit, so it cannot show the bug. The drill has not been run with the fix.

**Cost.** None is known. Blocks that take longer than their gas count as before.
