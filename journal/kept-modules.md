# A conversion runs only from the module that first released it

**Partly replaced:** the upgrades in between, the silence about edits and the pinning of old locks, which caused six bugs, are now [one upgrade through kept modules](one-upgrade-through-kept-modules.md).

A cell that skips a release used to run that release's conversions from the newest module, so any edit to them gave it other values than its peers had. Bugs 16, 276, 480, 570 and 660 were each mended by reading more source text.
A tester then found eleven more such edits in an hour (bugs [780](bugs/bug-780-conversion-followed-its-constant.md), [783](bugs/bug-783-lock-missed-changes.md) and [784](bugs/bug-784-old-conversion-changed-unseen.md)).

| Option | Why, or why not |
|---|---|
| Read still more source | Only a compiler knows what code does. The 570 lines of the analyser are deleted. |
| Digest the compiled conversion | That changes with the compiler and with unrelated code, so people would learn to override it. |
| Have replicas remember the first module | A subnet may never have had it. |
| **Keep the first module beside the lock, and upgrade through it** | Chosen. It needs no judgement of code at all. |

## The objections of [bug 660](bugs/bug-660-what-a-conversion-uses.md)

*After `tess dev` has run a conversion, every edit makes another module, so nearly every deploy would be refused.* Nothing is refused now, because `tess` takes the cell through the kept module by itself.
But that would be worse if `tess dev` pinned: production would run a half-written save. So `tess dev` releases nothing. It notes its modules as drafts, and the first build or deploy after it is the release.

*It ends the skipping of releases.* One command still does it, in several upgrades.

*A module may be deployed as a file, with no lock near it.* So `tess build` appends the kept modules to the file, in one custom section, and `tess deploy` takes that off. The file is still valid WebAssembly, and the deployed module is the same as ever.
Files beside it would be lost on the way to a server. A section inside the module would make its hash depend on the lock, and would count towards its 768 KiB.

## What the design itself put at risk

- **A cancelled or failed module would run in the place of its correction,** since the line must be written before sending ([bug 782](bugs/bug-782-stopped-deploy-recorded-no-lock.md)). So a line says `sent` until a cell is seen to take its module.
  A certified refusal takes it back. Otherwise a later release goes through it only if some cell runs it. `tess cancel-upgrade` also notes the module, which covers one that came as a file. In both cases the owner is asked to choose.
- **A lock of version 13 names no module,** and the source may have been edited since. The first deploy pins a module that the tenant runs, which the old `tess` checked. If there is none the line becomes `unknown`, and `tess` will not run that conversion.
  Later deploys must not look again, since by then a cell may have been created from edited source.
- **Another crate may have a conversion in the same words.** So a deployed module counts as an earlier release only if the new one has all its items and methods too.
- **A library may change between its own release of a conversion and a cell's first call of it.** The analyser saw some of that, and no kept module can. So each line has a digest of its crate's whole source folder, and of its dependencies from the same place.
  If a library's has changed, a new caller is `unknown`. Refusing the build was rejected, since a new crate needs callers that will never run.

## Cost, and what is left

A repository keeps one module for each release that converts, and so does each built file. A lagging cell serves calls from each of those releases for a moment, or for as long as the next copy takes. `--all` checks its cells before each upgrade, not before the first alone.

Only `tess` does this. The kit, and a client that sends a module itself, run that module's own copies. A library's digest does not cover its features, its dependencies from other places, or files outside its source folder.
