# How open bugs are tested

**Current.**

**The problem.** About 45 bugs were open, and each needed a test that shows it while CI passes. Their testers had left scripts on eight libraries, with fixed ports and
waits of a few seconds. CI runs unoptimised programs on a crowded machine, and one test that fails by chance blocks all other work.

**Options.**
- *Copy every script.* The least work, but a dozen rest on a race, a rate or a process's size. That of bug 707 had shown it twice of twice, and now showed it in none of five runs, one of them on the unfixed release.
- *Write all in Rust.* That needs no other language, but the box office and the TypeScript client need Node.js anyway, and a new find would take longer to add.
- *Both, which we chose.* A bug that one layer, the kit or the simulator can show has a `#[should_panic]` test there. Only its last assertion has the expected words, so a broken set-up fails.
  The others keep a script, rewritten on two small libraries.

**Keeping scripts steady.** Each has its own network and process ids, so ports cannot collide and nothing outlives it. A wait for something that must happen allows 180 s.
A short wait is used only where slowness makes the bug show. So on a slow machine a test may miss a fix, but should not fail. Those of 711, 857, 1001 and 1002 repeat their trigger until the bug shows.
A script must also print its verdict, since an uncaught error exits with 1 too.

**Wrong guesses.**
- A script for 718 with one node and the operator's calls did not show it. The simulator does, with four nodes and a user's call.
- Draws at a steady rate did not repeat after a restore (735), probably since they fell on other heights. At uneven times 41 of 150 did.
- In the simulator 707 shows only with a state larger than the budget and very slow writes. The other settings that we tried got a checkpoint through, so its test tries three speeds.

**Cost.** CI needs Python and ruff. The scripts run three at a time, beside the other steps.
