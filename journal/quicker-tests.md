# Quicker tests

**Current.**

**The problem.** `cargo xtask test` took 27 minutes on 32 cores, and the aim was 12 with no test dropped or weakened. Its steps ran one after another. Most of the time went on tests of real
processes and of browsers, which mostly wait, while the tests that compute had to wait for them.

**The choice.** Steps run side by side in two phases, and each is timed and has its own log.

- Licences, lints, the build and the web pages' build come first. The lints have a target folder of their own, since cargo locks one while it works.
- Then the tests run in lanes: drills, other tests of real networks, the web's (three files at once), the examples in the documentation, and all that only computes.
- The lanes that compute run at the lowest priority. Tests of real nodes have deadlines, and must not wait behind a simulation.

| Step | Seconds |
|---|---|
| build, from nothing, on a busy machine | 131 |
| lints, the same | 206 |
| drills | 288 |
| web | 334 |
| networks | 342 |
| computing | 620 |

The four lanes are from one run of 2,151 tests on 32 cores, with builds and an outside check beside it. With everything built, that run took 679 s in all.
Alone, at 4c7376c7, it took 543 s: 281 for the drills, 315 for the web, 323 for networks and 512 for computing.

**What failed.** At a load average of 60 to 130 from other work, the lane that computes had done 656 of 1,570 tests after ten minutes, since its priority is below that of everything else on the machine.

**What is left.** Computing is the longest lane. Its slowest tests are the signer's models, the simulator's streams under liars, and the kit's tests that compile several releases of a cell.

## The second pass

**The problem.** From a clean checkout CI took 19 minutes, and unsteady tests had twice refused good work. We logged each test's CPU beside its time, on a busy machine.

| Finding | Evidence | Change |
|---|---|---|
| Tests queued for cargo's lock, and held the lane's threads meanwhile | 39 tests of the kit took 6,320 s between them, with 153 s of CPU. A sale's test took 50 s, with 3 | A cell is built once for a run of nextest. The kit's tests take any free folder. Its 142 tests and their neighbours then took 43 s in all |
| Each new workspace compiled the macros' libraries | 33 s of CPU each | [They are shared](first-builds.md): 4.5 s |
| The drill `changes` compiled a second release, on every core and at full priority, beside tests with deadlines | 1,183 s of CPU in one test | That build is a step of its own, at the lowest priority |
| Tests of real sockets ran at the lowest priority | node, old-data, ceremony, gateway and others | They are in the lane of networks |
| Each lane believed that it had the whole machine | | Networks have half of the cores, and the drills and the web a quarter each. What only computes takes what they leave, on any core |
| The tests waited for the lints and for system packages | | Those run beside the build |
| A failed test's name could be lost | | Each run keeps its logs and JUnit files in `target/test-runs` |

`.ci/run` also builds without debug information or incremental caches. No limit changed, and nothing is retried.

**What we dropped.** The first form had `cargo xtask` build a list of cells and name their folder. It needed a crate and a list to keep up, and did nothing for a tenant who uses the kit under nextest.
We gave the computing lane no cores of its own, since the other lanes use about a third of theirs.

**A wrong guess.** We first gave the web six cores and three files at once, and it became the longest lane by minutes. The longest simulations also started last, and ended the computing lane alone.

**Steadiness.** In one run at load averages of 140 to 220 from other work, all 25 drills, all 376 tests of the web and 760 of 764 tests of networks passed. The four had one cause: a test of the client had left a `conversions.lock` in a crate that they build.

**Time.** Before that balancing, a clean checkout took 984 s with other work beside it: 196 for the build, and then 285 for the drills, 513 for networks, 731 for the web and 763 for computing. It used 348 minutes of CPU, so 32 cores need 11 minutes at the least.

**What is left.** The simulator's tests are most of the computing lane, and the lanes together need more CPU than six minutes of 32 cores give.
