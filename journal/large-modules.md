# Large modules

**Current.**

**The problem.** A module could have 256 KiB of code. Gatehouse's event cell used 93% of that, and one use of `serde_json` passed it. The limit was there because a block validates a module (41 gas a byte) and compiles it (about 160), and 1 MiB would hold a subnet up for 200 ms.

The options were judged by cases, and only the chosen ones were built.

| When replicas compile | Verdict |
|---|---|
| In a block, as before | Every tenant waits, and again after each eviction |
| A few functions in each block | The engine compiles whole modules |
| On another thread, and the module is usable from a later time | Every use needs a check of that time: creations, upgrades, kept modules, families and imports |
| On another thread, and replicas vote when they are ready | It needs a new message, and liars have a say |
| **On another thread, and the call that deploys it is answered 2 s later** | Chosen. Until then the module does not exist, so nothing else has changed. A replica that is not ready waits in that block, so no result depends on its speed |

The wait is fixed, since the price is known only after validation, which must be off the path too. A subnet takes one module at a time, which bounds the work at a fifth of a core.

| Eviction | Verdict |
|---|---|
| As for small modules | A message for an evicted one must wait for 2 s, which needs a new kind of waiting |
| **Never. They have half of the resident modules' budget** | Chosen. The bounds on memory and on a start stay as they were. A tenant must delete its unused large modules, and the error says so |

A module of over 768 KiB fits neither a call nor an order, and over 1 MiB no row. It comes in parts of 512 KiB and is stored in rows of 768 KiB, so every earlier module is one row as before.
An order names it by its hash, and any of the owners' keys may upload it. One key could so fill the quota, and may therefore upload only while few modules are unused.

The same threads mend most of [bug 228](bugs/bug-228-code-of-an-older-compiler.md).

## Figures

Four nodes shared four cores, in a development build on a busy machine, at a round trip of 30 ms. Four clients called another cell throughout. The modules are 36 and 100 structs that derive `serde`, with `serde_json`. Three runs each, in ms:

| Meanwhile | `tess deploy` took | The others' median | Their slowest of about 90 |
|---|---|---|---|
| nothing | | 153, 159, 152 | 207, 218, 204 |
| 0.79 MB is deployed | 3,078, 3,187, 3,128 | 154, 154, 152 | 213, 204, 211 |
| 1.85 MB is deployed | 3,383, 3,447, 3,510 | 166, 157, 153 | 219, 250, 264 |

**What is left.** The deploying block still copies and hashes the module, and a block that checks an upgrade reads both modules. The limit of 64 KiB for one function stays, since the compiler's time has been searched only up to there.
Three tenants can take a subnet's whole room for large modules, and no setting changes the shares.

**Tests.** `large_modules::` on the executor, `bridge::large_modules` on real processes, and `query-page.test.ts` for a client that reads several rows.
