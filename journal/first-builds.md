# A workspace's first build

**Current.**

**The problem.** Each new workspace compiled the macros' libraries again, and with Debian's compiler also `core` and `alloc`. A newcomer waited 70 s for each, and about 150 tests make a workspace of their own.

| Option | Why, or why not |
|---|---|
| One target folder for all workspaces | Cargo knows a workspace's crates only by their paths within it, so it took another workspace's output for fresh (bug 198). |
| `sccache` | One more program to install, and it does not cache macros or build scripts, which are most of the work. |
| Copy a whole target folder | The same fault as the first. Even the SDK is unsafe to copy, since `tess new` reaches it by a link within the workspace. |
| Add each build's libraries to one growing cache | Two builds of one library can differ by their folder, and a mix of them may not link. Not built. |
| **Start a new folder from a copy of the last build's unchanging libraries** | Chosen. Those are the registry's crates and the standard library. Cargo's own checks then decide what is reused. |

The cache is replaced whole, and only by a first build that had to compile such a library. So it stays at about 50 MB, and a later build never touches it.

| CPU for a cell of one line, one run each on a busy machine | First workspace | Second |
|---|---|---|
| rustup's compiler | 33 s | 4.5 s |
| Debian's, with its download | 135 s | 7.4 s |

Both workspaces gave the same module. What is left is the SDK's two crates.

**A wrong start.** The first test used the user's cache, which any other test may replace between its two builds. It now has its own.
