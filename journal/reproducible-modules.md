# One source, one module

**Current.**

**The problem.** The counter's module held three absolute paths, and had two hashes when the SDK lay in two places. So one owner could not check the module that another proposed.

| Option | Verdict |
|---|---|
| Cargo's `trim-paths` | Not tried: it needs a nightly cargo |
| `--remap-path-prefix` in `RUSTFLAGS` | Not tried. It needs every library's folder before the build, and cargo would still derive each crate's `-C metadata`, and so its symbols' names, from its folder |
| **A script around the compiler,** which maps each crate's folder to its name, and sets `-C metadata` to its name, its version and any git commit | Chosen. It needs only `sh`, so the test kit can use it without `tess` |

A compiler with the `rust-src` component names its own copy of the standard library, so that is mapped back to the commit. Debian's compiler is another release, and gives other bytes.
Two libraries with one name *and* one version can be in one module only if one is from git, and the script takes the place of a user's own `RUSTC_WRAPPER`.

**The manifest.** The SDK is in no registry, and the program does not know a git address for it. A version number with a `[patch]` in an ignored settings file would fetch a stranger's crate of that name in a fresh clone.
So the manifest goes through a link in the crate's folder, which git ignores and `tess` makes again.

**Test.** `one_source_builds_one_module_wherever_it_and_the_sdk_lie` builds in four folders, with the SDK under three paths. All four are on one machine.
