# Bug 880: a failed deploy changed prices

**Found by** the tester of the box office. The cell did not build, and `gatehouse deploy` exited with 1. A buyer was charged the file's new price.

**Cause.** `amend` ran before the build and the upgrade.

**Fix.** The cell is built before `amend`. If `amend` or a later step fails, the error says that the terms may have changed. The first fix made `amend` the last step, which caused [bug 1202](bug-1202-refused-deploy-upgraded.md).

**Test.** "a deploy whose cell cannot be built changes no price".

**Cost.** None.
