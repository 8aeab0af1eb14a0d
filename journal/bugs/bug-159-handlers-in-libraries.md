# Bug 159: a refund in a library's answer handler never ran

**How it showed.** A tester of the clients found it, on real processes. A cell took 10 and forwarded a call, with a handler from a second crate that gave the 10 back on failure. It built and deployed, and each failed payment lost its 10.

**Cause.** A module exports only its own crate's handlers, but `with` and `at` could name any crate's. The step was committed, and the handler was missed only when the answer came.

**Fix.** In a library of a module, `with` and `at` trap and say why. The step is undone, so nothing is lost. A compile error would be better, but a cell's crate must still compile as another's library.

**Test.** `a_step_that_names_a_librarys_handler_commits_nothing` fails without the fix.

**Cost.** A cell that wraps a library's handler in one of the same name must use its own `with`.

**Limits.** `Then::new` and `cell::set_timer` take any name, and nothing checks it.

**Independent attack.** In a second tester's rerun the step trapped, and the balance stayed at 100. Nothing else was tried.
