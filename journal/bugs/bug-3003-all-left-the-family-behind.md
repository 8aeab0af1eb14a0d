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

## Bug 3084: it took a family back

**Found by** a tester, on real processes. A plain cell and some members ran the second release, and `tess family` had given their family the third. Deploying the second again with `--all`, by the plain cell's name, upgraded no cell and put the family back to the second. In version 15 that command changed nothing.

**Cause.** A family was taken along for having one member of the old module. From the modules alone, a family that has gone ahead looks like one that was left behind.

| Option | Why, or why not |
|---|---|
| Leave such a family alone, with a remark | One that was left behind stays so by default, which is bug 3003 |
| Order the modules by the release's history | A family may have been given another crate's module, which is in no history |
| **Refuse, unless the named cell is its member** | Chosen. A member's name says which module its family is to have |

**Test.** `an_upgrade_of_all_by_a_cell_that_is_no_member_takes_no_family_back_to_an_earlier_module`.

These held, on two subnets: a family that lives on only one of them, two families of one module, an upgrade handler that traps, and a subnet that is down. The last two changed neither cells nor families.
The command used to write back the creators that it had read a moment before, which undid a racing `tess family`. It now calls `set_family_module`, which changes nothing else (`a_change_of_module_leaves_the_creators_as_they_are_by_then`).
