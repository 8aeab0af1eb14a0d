# Bug 784: an old conversion changed by a git library, a feature, `include!`, `same_as` or a lost lock

**Who found it.** The tester of cells, on real processes.

**How it showed.** Each gave 5,000 for 500 in a cell that had skipped the release.

**Cause.** Digests covered only local source, `same_as` was trusted, and a missing lock read as an empty one.

**Fix.** The first four never run now ([kept modules](kept-modules.md)). A lock that is missing beside kept modules is an error. If both are lost, a deploy from the crate refuses once it finds the conversion in a module that the tenant runs.

**Tests.** That of [bug 783](bug-783-lock-missed-changes.md), and `neither_a_lost_lock_nor_one_of_version_13_pins_an_edited_conversion`. Two tests that started afresh by deleting only the lock now delete the kept modules too.

**Cost.** A deploy that releases a conversion needs every subnet to answer.

**What is left.** `tess build` asks no network. If the lock and its folder are both lost, the file that it writes passes for a first release.
