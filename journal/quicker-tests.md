# Quicker tests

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
