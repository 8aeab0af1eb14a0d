# Bug 317: `tess build` passed modules that replicas refuse

**How it showed.** A cell with `p256` had 317 KB of code. `tess build` said "Built", and the deployment refused it.

**Cause.** The command checked only the whole module's size and its schema.

**Fix.** It runs the replicas' own validation, and gives that error.

**Test.** `tess`'s `tess_build_refuses_a_module_that_replicas_would`.
