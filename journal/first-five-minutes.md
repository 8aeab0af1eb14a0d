# The first five minutes

**A record** of a newcomer's trial of the tutorial, and not a decision.

An author cannot see what a tutorial leaves out. So someone who had read nothing else followed
[the tutorial](../docs/build/tutorial.md) word for word in an empty folder, and then made the mistakes that a newcomer makes. They began
with a built `tess`, so `cargo install` was not timed, and the machine had a compiler for WebAssembly, so none was fetched.

One run, on a 32-core Xeon VM at a load average of 140 to 690. Only `tess dev` had raised priority.

| From | To | |
|---|---|---|
| `tess dev` | `Created counter` | 7 s |
| saving the source | `Upgraded counter` | about 1 s |
| the first `cargo test` | three tests passed | 2 min 30 s |

Every command printed what the tutorial says. A misspelt cell, method or key, a missing or ill-typed argument, a second `tess dev`, a
stopped network and a syntax error each got an error that said what was wrong, and the old code ran on through the last.

## What got in the way

- **The tutorial led to a committed secret.** `--key bob.key` makes a signing key in the crate's folder, and the `.gitignore` that
  `tess new` wrote did not cover it. It does now.
- **Two sets of directions.** `tess new` said to stay put and run `tess dev counter`; the tutorial said to `cd` first. Either works,
  but they put `.tess` in different places, and half of each ends in "there is no network". Both now say `cd`.
- **`tess call counter` hid refusals.** It listed `borrow(n: u64) -> u64`, a minute after `borrow` had refused. It now names them.
- **Stopping `tess dev` advised `tess up`**, which resumes the network but no longer watches the source.
- **The README ran `tess` without installing it**, and put a command after one that never returns.
- **Words came before their meanings:** subnet, height, `0.1.1`, and the number before a log line.
- **Habits from Durable Objects mislead**, and one does harm: there a store is private, and here anyone can read it. The tutorial now
  lists the differences.

The slow step is the first `cargo test`, which compiles Wasmtime. We left it: a lighter stand-in would not meter gas as the nodes do.
