# Bug 4040: a checkpoint that could not start a thread crashed every node

**How it showed.** A tester made `pthread_create` fail, as it does in a container at its limit of tasks, and wrote 40 MB. All four nodes panicked within 2 s.

**The cause.** A large checkpoint was encoded by `Scope::spawn`, which panics. The same fault had been fixed in execution's pool before, and came back in newer code.
Tokio's `spawn_blocking` panics too, if its pool is empty, and the bridge, queries and sealing used that. So did an export, with `thread::spawn`.

**The fix.** The crate `threads` has a pool and a scoped `run_all`. In both, a task that gets no new thread goes to one that exists, or to the caller. Clippy bans the spawns that panic
in every crate that is not pure (`crates/programs.clippy.toml`), and a test of the repository checks that each crate has one of the two lists.

| Option | Why not |
|---|---|
| Add the bans to the one `clippy.toml` | Clippy has one list of methods, and the programs need `sleep` and randomness, which the pure libraries ban |
| Search the sources in a test | An import under another name passes it, and `spawn` has many harmless meanings |
| Keep one of Tokio's blocking threads alive | Each runtime would have to remember to, and a runtime with workers queues the task for ever |

**The tests** are `a_large_checkpoint_is_written_with_the_threads_that_a_node_has`, `every_other_crate_bans_the_spawns_that_panic` and those of the crate.

**The cost.** None for a call. The command's runtime still panics if it cannot start its one worker, which is before it has done anything.
