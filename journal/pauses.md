# Pausing a cell

**Current.**

**The problem.** A deploy of the clearing house under load was refused 12 times of 12. It changed an answer handler's context, and some call was always in flight.

The options were judged by cases, and only the chosen ones were built.

| Where a pause is kept | Verdict |
|---|---|
| In the cell's row | No extra read, but that row's format would need a migration, and `--all` one call for each cell |
| A row for each cell | One more read for every call of every tenant |
| **One short list for each tenant, which its account holds** | Chosen. A call to a tenant without pauses looks at an empty list |

| What ends it | Verdict |
|---|---|
| A call | A killed command would leave the cell paused |
| **A time, and for a deploy also the cell's change of module** | Chosen. The deploy renews 15 s every 5 s. Calls run again in the block after the upgrade, with no further round trip, and an owner's own pause is another entry, which the deploy leaves alone |

`Paused` is not a lasting rejection, so clients send the call again and a deploy fails none. An older TypeScript client does the same with any rejection that it does not know.

`tess deploy` decides to pause from the two modules, and not after a refusal. With `--all`, a cell could otherwise become busy between its check and its upgrade, when others had been upgraded already. A timer can still cause that, and the command must then be run again.

**A wrong guess.** A deploy that gave up first ended with an error of its own. That hid which handler had changed, and changed the exit code from 3 to 1, as the test of bug 144 showed. It now asks for the upgrade once more, and reports that refusal.
It also kept the cell paused for all of that test's `--timeout` of two minutes, waiting for a subnet that was down. It now waits 30 s at most.

**At admission.** A paused call was turned away in a block, so it took room there each time that it was sent. Each state's summary now lists the paused cells, and admission refuses their calls until the pause's end by its own clock. A wrong clock or an old state only delays a call, or lets a block refuse it.

**What is left.** Admission does not know cells' modules, so the pause of `deploy --all`, which names no cell, is still enforced only in blocks. An upgrade that copies a map is not drained, since the cell would be paused for the whole copy. The manager could pause it only for the last step.

**Tests.** `pauses::` in the kit, and `bridge::pauses` on real processes.
