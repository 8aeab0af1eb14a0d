# Bug 198: with a shared target folder, `tess build` gave another folder's module

**How it showed.** A tester of the clients found it. Two folders had crates of one name, and one `CARGO_TARGET_DIR`. `tess build` of the second said "Built", and wrote the first one's module.

**Cause.** Cargo knows a workspace's own crates by their paths within it, and judges them fresh by the times of their files.

**Fix.** `build_cell` records in `target/cells` which folder each crate's name was last built from. If that differs for one of the workspace's crates, it has Cargo clean that crate first, under the lock that it holds anyway.
A folder for each workspace would have built the SDK again for each, and moved the files that tools look for.

**Test.** `crates_of_one_name_that_share_a_target_folder_get_their_own_modules` was seen to fail without the fix. The tester's script now gives each folder its own module.

**Cost.** A crate is built again whenever its namesake was built last. The first build in an existing target folder builds the workspace's own crates again. Dependencies from elsewhere stay shared.
