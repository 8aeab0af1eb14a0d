# Bug 784: an old conversion changed by a git library, a feature, `include!`, `same_as` or a lost lock

**Who found it.** The tester of cells, on real processes.

**How it showed.** Each gave 5,000 for 500 in a cell that had skipped the release.

**Cause.** Digests covered only local source, `same_as` was trusted, and a missing lock read as an empty one.

**Fix.** The first four never run now ([kept modules](../kept-modules.md)). A lock that is missing beside kept modules is an error. If both are lost, a deploy from the crate refuses once it finds the conversion in a module that the tenant runs.

**Tests.** That of [bug 783](bug-783-lock-missed-changes.md), and `neither_a_lost_lock_nor_one_of_version_13_pins_an_edited_conversion`. Two tests that started afresh by deleting only the lock now delete the kept modules too.

**Cost.** A deploy that releases a conversion needs every subnet to answer.

**What is left.** `tess build` asks no network. If the lock and its folder are both lost, the file that it writes passes for a first release.

## The kit, and other clients

These went on running a module's own copy of an earlier conversion, since only `tess` read the lock or the section `tess.kept`. So a test could pass on code that production would never run.

| Option | Why, or why not |
|---|---|
| Teach each client to take the section off | Anyone can write a client, and `upgrade` is part of `/v1`. |
| Replicas refuse a module that has the section | A client that deploys what `tess build` wrote works in version 13. |
| **Replicas use the section, if the upgrade names no kept modules** | Chosen. They deploy the modules that the cell needs, and delete them again unless a migration holds them. |

The lock's code has moved to the crate `tess-release`, so that the kit builds a crate as `tess dev` does. It takes the section off itself, since a whole file may be over a module's limit.

**Tests.** The kit's `kept_modules`.

**Cost.** The kit now refuses a crate that has lost a released conversion, and an upgrade that needs a module which was not kept, as `tess` does.
A file that is deployed whole needs room in the tenant's quotas for its kept modules, and those of a migration stay until the owner deletes them.
