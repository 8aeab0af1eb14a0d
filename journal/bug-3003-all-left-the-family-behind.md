# Bug 3003: `deploy --all` left the family on its old module

**Found by** a new user's trial. After 300 members were upgraded, the next was created with the old code, and nothing said so.

**Cause.** A family's module is set by `tess family`, and `--all` changed only cells.

| Option | Why, or why not |
|---|---|
| Warn | The default would still be wrong. |
| Set the family last | A member that is created while the others are upgraded keeps the old code. |
| Set it first, before the checks | A cell's refusal would leave new members ahead of the old ones, where `--all` promises to change nothing. |
| Take along only a family that has the cells' old module | One that an earlier `--all` left behind would stay behind for good. |
| **Check every cell, set the families, upgrade, and list again** | Chosen. The second listing finds members that were created between the first and the family's change. |

The families are those of the upgraded cells, and for a cell that is no member, also those that have its module. If the named member has the release already, its family still gets it, so running the command again repairs an earlier run.
A family refuses a module whose `init` its creators would misread. That is the first change, so no cell has been upgraded then. `--keep-family` leaves the families alone, and names them.

**Tests.** `crates/tess/tests/tess/families.rs`. One creates members all through the upgrade.

**Cost.** `--all` reads each subnet's families, and lists the cells twice when it changes one.
