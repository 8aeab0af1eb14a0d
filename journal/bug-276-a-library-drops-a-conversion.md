# Bug 276: a library can drop a conversion unseen

**How it showed.** A library's second release turned pounds into pence, in the same `u64`, and its third deleted that conversion. A cell that went from the first to the third was upgraded without it, and read 5 pounds as 5 pence.
A library could also rewrite a conversion. The cell's build then asked for a new wrapper or a `same_as`, and either gave a wrong value.

**Cause.** [`conversions.lock`](bug-257-conversions-were-lost.md) was checked only for the crate that was being built. Neither the cell's crate nor the network had seen the second release, and the types were the same in all three.

| Option | Verdict |
|---|---|
| The macros check the lock as the library compiles | Our first plan, not built. Each macro sees one item, so none can see that a conversion is missing, and cargo would not rebuild the library when only its lock changed |
| Every library must have a lock, even an empty one | Not built. It would refuse libraries that never had a conversion, and still not show that a lock is up to date |
| **`tess` holds each library whose items the module uses to that library's own lock** | Chosen |

Cargo's messages give each library's folder, and the module's lines its conversions. A library that is used by `path` has its lock written by the cell's build. One from git or a registry is refused while it has a
conversion that its lock lacks. So every conversion that `tess` can have brought to any cell is in the library's lock, which travels with the library's later releases.

**Limit.** An author who deletes the line, or who deletes a conversion before any cell was built on it, has changed a unit with no conversion at all. Nothing can see that. A library's `same_as` is its author's word.

**Tests.** `a_cell_is_not_built_on_a_library_that_has_dropped_a_conversion`, and `a_librarys_conversion_reaches_no_cell_before_the_librarys_own_lock_has_it`.
