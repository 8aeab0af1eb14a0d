# Bug 3301: freeing a pin held up a block every 5 s

**Found by** reading the logs of [One show on 13 machines](../one-show.md#version-17). On the machines that had all their CPU, the blocks at multiples of 5 s took 40 to 105 ms longer than their messages explain. No answer was wrong.

**Cause.** A pin is held for 5 s, so it is the last holder of all that the blocks since have replaced. The state freed that in one go, on every node at the same height.

[Holding old states by their handles](../old-states.md) then made it worse, which we found by reading. A pin could now be dropped in mid-block. The state would free it when its forks were joined, where it may not use their threads.

**Fix.** While the cache is under seven eighths of its budget, each block allows half as much again to be freed as it has made, and at least 4 MiB. The rest waits as a list of subtrees, and nothing is freed while forks run. A lull frees all.

| Option | Verdict |
|---|---|
| Free on a thread of its own | Counts of holders would have to be atomic, in every seal. Not built |
| A fixed amount for each block | It falls behind at some load. Not built |
| Spread it in a full cache too | Garbage would push out rows. Not built |

**Test.** `a_version_that_was_held_for_long_is_freed_over_several_blocks_and_never_beside_forks`.
