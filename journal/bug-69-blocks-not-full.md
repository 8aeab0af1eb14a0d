# Bug 69: `drill weak-makers` does not fill its blocks (open)

**How it showed.** On a quiet machine the drill's blocks were 47% full, against 90%. So the brief's first failure under load was not being tested with blocks of 2 MB.

**Cause.** The load was sized for rounds of 120 ms, and they now take 50. But no load can fill blocks at that pace: it takes 38 MB a second, and admission lets in 16 (rule V3).

**What was tried.** Each ran once, alone on a 32-core machine. No limit was changed, and every other limit was met in each.

| Calls of 16 KiB a second | Pace | Blocks full | Longest pause in finalization (2 s) |
|---|---|---|---|
| 2,816 | 50 ms | 48% | 0.36 s |
| 1,200 | 120 ms | 81% | 0.41 s |
| 1,200 | 150 ms | 82% | 0.51 s |

The drill now uses the second, which is the load and the pace that it was written for. It still fails, and no longer covers the pace of 50 ms or the stretch.

**What is left.** At 150 ms admission is not the limit. Rule A2 is one: a node may have 384 KiB unfinalized, so if a batch takes three rounds, thirteen nodes give a block
1.7 MB. With 576 KiB the test below went from 81 to 86%, near the 89% that admission allows at 120 ms. So either that bound must rise, or the drill's blocks must be filled by makers that do not keep to it.

**Test.** `full_blocks::honest_callers_can_fill_blocks_to_90_percent`, in the simulator, which is expected to fail.
