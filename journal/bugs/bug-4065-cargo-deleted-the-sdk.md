# Bug 4065: cargo deleted the SDK a month after `cargo install --git`

**Found by** a tester, who aged cargo's record of last uses.

**How it showed.** On day 33 the cargo that `tess build` runs deleted the SDK in mid-build. After that no cell could be made or built.

**Cause.** Each cell was linked to the folder in which `tess` had been built. That is in cargo's cache, and a dependency by path is no use of it.

**Fix.** If `tess` is built in cargo's cache, its build script puts the source of the crates and the SDK in the program. `tess` unpacks that under the user's data folder, by the hash of its contents, and links cells there.

| Option | Why not |
|---|---|
| Copy the cache's folder at the first `tess new` | It may be gone by then |
| A dependency on the git URL in each cell | `tess` does not know that URL, and cells would need the network |
| Carry the source in every build | Each edit of any crate's tests would link the program again |

**Test.** `each_releases_source_gets_a_copy_of_its_own_which_is_made_again_if_it_is_lost` covers the unpacking. The build script was tried by hand, since a test would have to build the program again.

**Cost.** Such a `tess` is about 8 MB larger. Other builds do not change.
