# Bug 198: with a shared target folder, `tess build` gave another folder's module

**How it showed.** A tester of the clients found it. Two folders had crates of one name, and one `CARGO_TARGET_DIR`. `tess build` of the second said "Built", and wrote the first one's module.

**Cause.** Cargo knows the crates under a workspace's root by their paths within it, and judges them fresh by the times of their files.

**A first fix** had Cargo clean a member whose name was last built from another folder. A tester of the operator's tools broke it twice. It missed path dependencies that are not members, and
Cargo 1.97's nightly refuses to clean a folder that it has not tagged, so every build failed there.

**Fix.** Cells are built in `target/cells` only if that is the workspace's own target folder. In any other, each workspace gets `cells-` and a hash of its root. Nothing is cleaned.

**Tests.** `crates_of_one_name_that_share_a_target_folder_get_their_own_modules` and `and_so_do_cells_whose_own_libraries_have_one_name`.

**Cost.** Workspaces that share a target folder each build the SDK for themselves, and their modules are no longer under `cells` there. `tess build --out` is unchanged.

**Independent attack.** A second tester brought the bug back with a shared `build.build-dir`, which `--target-dir` does not move. That folder now follows the target folder. `and_so_do_those_that_share_a_build_folder` shows it.
