# Bug 880: a failed deploy changed prices

**Found by** the tester of the box office. The cell did not build, and `gatehouse deploy` exited with 1. A buyer was charged the file's new price.

**Cause.** `amend` ran before the build and the upgrade.

**Fix.** `amend` is the last step. If its outcome is unknown, the error says that the terms may have changed.

**Test.** "a deploy whose cell cannot be built changes no price".

**Cost.** A file that clashes with the sale is refused only after the cell has been built, and upgraded if Gatehouse has a new release. No term changes.
