# Bug 228: the module cache outlived a patch of the compiler

**How it showed.** A node with Wasmtime 48.0.12 executed a file that 48.0.11 had compiled. That patch fixes wrong code only for instructions that cells cannot use. After one that mattered,
old nodes would have kept the flaw, and could have disagreed with nodes that compiled afresh.

**Cause.** A file was named by its module alone, in the belief that Wasmtime refuses another version's code. It compares only the major version.

**Fix.** The name also covers `Engine::precompile_compatibility_hash`, which has the whole version and every setting. That leaves out Cranelift, which Cargo can update by itself. So the name covers the
protocol version too, and `versions.txt` now ties five libraries to that: Wasmtime, Cranelift, wasmparser, wasm-encoder, and serde_json, which reads a module's interface and so decides certified outcomes.

**Test.** `code_that_another_patch_of_the_compiler_left_in_the_cache_is_not_run`.

**Cost.** After each upgrade a node compiles its resident modules again before it executes a block, which rule G6 bounds at about 20 s. The old files are the first to be pruned.

**That wait broke P65's 2.5 s** on a subnet with many modules. A replica now compiles them on other threads, the last used first, and a block that needs one sooner compiles it or waits for that one alone. `the_first_block_of_a_new_version_waits_for_no_unused_module` tests that.
A tenant that calls all its modules just after an upgrade can still hold its subnet for as long as before. These were weighed too:

| Considered | Why not |
|---|---|
| Compile each module when it is first used | Nobody is charged for that, so a tenant that calls all its modules would still hold one block, and on one thread instead of all |
| Name files by the compiler's libraries, and not by the protocol's version | It spares only the upgrades that change neither those nor a price |
| Have the staged release fill the cache before the switch | This would end the wait. It needs a way for one release to ask that of the next, so it can first help the upgrade after the one that brings it |
