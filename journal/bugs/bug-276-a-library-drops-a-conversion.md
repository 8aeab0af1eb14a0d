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

## A false `same_as`

A cell's conversion could name a library's and do anything. Now the attribute notes whether its body only hands its parameters to a function of another crate. The build refuses a new conversion unless that is the library's, by crate, name and item.
One that has been released stays, since it runs from its kept module.

A macro without a body, `include_conversion!`, would have let the compiler resolve the path. But each library would have had to export a hidden item beside each conversion, which a `pub use` does not carry, and every manual's caller would have had to change.
We first compared the path as text, so a module of the cell that was named after the library passed, as did a function of that name elsewhere in the library.
Now the compiler resolves it: the attribute leaves `type_name` of the callee in the module's data, and the library's line has the path of its conversion. So an import, a renamed dependency or a re-export is taken too.
A hidden type beside each conversion would have clashed with a module of its name, and a marker in its body would have changed released code. An empty conversion is taken only for a crate none of whose items the cell uses.

**Tests.** `a_new_conversion_stands_for_a_librarys_only_by_calling_it`, `the_compiler_says_which_function_a_conversion_calls`, and `a_caller_that_was_released_with_another_body_still_builds`.
