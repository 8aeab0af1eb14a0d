# Bug 2: one valid module stopped every node

**How it showed.** A function may have 65,536 bytes, so one `br_table` can have 65,521 targets. The compiler takes 65,520. `deploy` accepted
the module, and `create` then panicked in the finalized block on every replica, and again at every start.

**Cause.** Every error of the compiler was taken for a failure of this machine, on which a node stops. A panic of the compiler could not even
be caught, since release builds aborted.

**Fix (rule G6).** Parsing, rewriting and compiling turn bytes into bytes. So any error or panic of theirs is now the certified failure
"the module is not valid: the compiler refused it", and costs the tenant the gas of the largest module. `create` and `upgrade` both compile
first, so no cell ever has such a module. We did not add the limit on targets, which would have mended one module and hidden the class from its test.

The verdict is part of the block's result, so all replicas must reach it. It depends on these, and each is now fixed:

| | How it is made the same |
|---|---|
| the compiler's version | It is listed with the protocol version, and a test fails if it changes alone ([bug 38](bug-38-one-version-one-format.md)) |
| the processor | The compiler used to ask which extensions the processor had. Now it always makes code for x86-64-v2 |
| what was compiled before | Each module gets a new engine, so a panic leaves nothing behind. The cache holds only successes |
| memory | An error or a panic for want of memory still stops that node, since the others may have had enough |

If a replica did reach another verdict, it would compute another root, and rule H2 would keep that from being certified.

A child process would also survive a compiler that overflows its stack or never ends. We did not use one. Winch makes one pass without
recursion, a time limit could not give one verdict on all replicas, and a signal does not say whether the module or the machine caused it.

**Tests.** `stops::a_branch_with_more_targets_than_the_compiler_takes_does_not_stop_the_replicas`, which now also demands the exact verdict.
We know no module that makes the compiler panic, so a failpoint does: `stops::a_panic_of_the_compiler_refuses_the_module_and_stops_nobody`, and for the
node's panic hook, `panics::a_panic_of_the_compiler_does_not_end_the_process_and_any_other_does`. On four real processes the module is now refused, and the
subnet goes on, also after a restart.

**Cost.** Release builds unwind again. Cells' code no longer uses AVX, BMI or LZCNT, and a node needs x86-64-v2. A new version of Wasmtime, even a
security patch, needs a new protocol version. The effect on speed was not measured apart.

**Independent attack.** No module stopped a node, and the compiler refused none. 436,000 valid modules from `wasm-smith` were compiled and run, many with a recursive call put in at
random. So were 3,184 that repeat one instruction 150 to 250 times, with its operands in each kind of place, before they recurse, to find a frame that outgrows our count, and 28 written by hand at the limits of
nesting, offsets, memories and tables. By reading, a refusal leaves nothing in any cache or among the resident modules. Two things remain that the verdict could depend on: the code still
builds for other architectures, and the list of versions names Wasmtime but not the parser and encoder that we use ourselves.
