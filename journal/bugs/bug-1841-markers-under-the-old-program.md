# Bug 1841: a lost marker keeps a node down while version 13 launches it

**Found by** the tester of the fix for bug 715. After an upgrade by an order, with version 13 still installed as `tess`, a node without `owner.json` or `protocol-14` exited at each start. The manual said that nothing need be done.

**Cause.** Version 13 checks both files before it hands over, so no code of this release runs.

**Fix.** Only the manual can be mended, and it now says to install the new release first. That program repairs both files.

**Test.** None, since it takes version 13's program. The tester's control starts the new one, and passes.

What is left lies in version 13's program alone, and is a step in [the changelog](../../CHANGELOG.md#founding-backups-and-restores).
