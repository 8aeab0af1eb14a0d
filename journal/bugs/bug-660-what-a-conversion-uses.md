# Bug 660: a conversion ran with a later release's constants

**How it showed.** An outside retest of [bug 570](bug-570-a-handlers-types.md) followed the manual. A release converted pounds with `old * PER_POUND`. The next set that constant to 1,000 and added a conversion `* 10`.
A cell that took both held 5,000. One that skipped the first held 50,000, after a plain `tess deploy`. A changed helper, a `From` implementation, a `use` and a type's module did the same: seven ordinary edits in all.
We had written this down as a limit of the digest, after three rounds of adding words to it (258, 481, 570). That was wrong, since nobody had touched the old conversion.

| Option | Why, or why not |
|---|---|
| Run a conversion only from the module that first released it | It is sound, and was the tester's proposal. But any edit after `tess dev` has run a conversion makes another module, so nearly every deploy to production would be refused, and vouching would become a habit. It also ends the skipping of releases. Not built. |
| Digest the compiled functions that the conversion reaches | Addresses, inlining and line numbers move with unrelated edits, and a table of constants cannot be told from the rest of the data. Not built. |
| Digest the source of what it uses | **Chosen.** It is checked when the crate is built, so it covers modules that are deployed as files, and the error names the definition. |

**How.** `crates/tess/src/definitions` parses the crate and its libraries by `path`, resolves modules and imports, and follows names from the conversion. It infers no types: a method counts if its name and its type both occur, and a trait's implementation if its type does.
The lock holds a digest for each definition, and a later release must still use every one. So additions, and moving a type into `mod v1`, raise no alarm. Layouts of types are left to the replicas, which already compare them.

**The retest** found all seven edits refused, and no false alarm in three harmless ones. Three of nine new edits still passed: a derived `Default` written by hand, an override of a trait's default method, and a function with the name of a field. Each is now refused.
So this reads Rust only approximately, and more such edits may exist.

**What is left.** It does not see a new version of a library from a registry or git, features, included files, or what a procedural macro writes. A false `same_as` is trusted. A conversion's own digest ignores commas, so `[x, -3]` and `[x -3]` are alike.
A lock from an earlier `tess` has no such digests until the next build, which records what the source has by then.

**Tests.** `a_release_that_changes_a_constant_of_an_earlier_conversion_reaches_no_cell`, `a_change_is_seen_however_the_conversion_reaches_it` (21 edits) and `everyday_edits_that_cannot_change_a_conversions_result_are_taken` (9).
