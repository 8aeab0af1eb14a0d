# Splitting the command into libraries

**Current.**

**The problem.** `crates/tess` had grown from 3,000 lines to 13,900, inline tests included. It held a server, governance and moves
between networks, beside fifty short commands. Nearly every file took clap's `Globals`, and any code with a `Session` could print. So
no part could be read, or called from a test, without the whole command.

**The result.** No command, message or exit code has changed, and no test.

| Crate | Lines | Holds |
|---|---|---|
| `session` | 1,860 | the user's folder and keys, the session, names, values, sealing, outcomes |
| `bridge` | 3,790 | `serve`, with `Config`, `Options` and `Ready` |
| `transfer` | 1,080 | `export`, `import` and `abandon_import` |
| `governance` | 1,950 | `draft`, `sign`, `submit`, `activate`, `begin`, recoveries, and the delegate's changes |
| `tess` | 5,620 | arguments, printing, exit codes, deploys and the short commands |

The total grew by about 450 lines: imports, the types of results, and their comments. Nothing was deleted, and the effect on the time
to build was not measured.

## How a library tells the user something

None of the rejected options was built.

| Option | Verdict |
|---|---|
| Move `Output` into the shared library | The smallest change, but the libraries would still print, and know of exit codes |
| Return everything at the end | Right for an export, a signature or a veto. Wrong for `submit`, `activate` and `begin`: a subnet that is down would hold up the others' lines for the whole timeout, and a warning that says "waiting" must come before the wait |
| `tracing` for remarks | They would gain a date and a level, so the messages would change |
| **Typed values, and a callback where results come one subnet at a time** | Chosen. Remarks are still text, and go to one callback of the session |

`tess` wraps the library's `Session` in one of its own, which adds the output. So the short commands changed only in their imports.

Two things had been tied to printing. The verified heights are saved before each result is shown, and when the output is dropped:
that is now `SavedHeights`, which the library's session shares with the command's output. And the bridge silenced its session by
pretending to have `--json`: a session is now silent unless it is given a callback.

A log line's target is its module's path, so the move would have renamed `tess::bridge::outbox`, and a filter such as
`TESS_LOG=tess::bridge=warn` would have matched nothing. The bridge's lines name their old targets.

## What stayed

- **`tess govern propose` turns its arguments into an action** in `tess`, since it shares them with `deploy`, `family`, `admit` and
  `delete`. Only the numbering and dating of an order moved. Deploys would be the next library.
- **The libraries' errors still name commands and flags,** such as `--instead-of`, because the messages were to stay.
- **The tests still run processes.** The libraries allow others, and none has been written.
- **`NetworkEmulator` stays in the shipped node.** `tess up --rtt` starts that very program, so the test build cannot be its only home.
- **`Interceptor` and old formats' decoders** were not moved.

## What went wrong

- Four tests failed in the first run, for a reason that had nothing to do with the split. A TypeScript test had left an ignored
  `conversions.lock` in `testing/cells/orders-v2`, and `build_cell` refuses such a crate.
- Git follows a move only if the old path is gone and half of the file is alike. So the command's halves of moved files have new
  names, such as `commands/transfer.rs`. Even so, git does not follow governance's `sign.rs` and `directory.rs`, which were mostly printing.
