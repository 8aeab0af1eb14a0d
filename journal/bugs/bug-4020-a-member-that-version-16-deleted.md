# Bug 4020: a backup of version 16 brought back a member whose name had gone to another subnet

**Fixed.** Found by a tester of the operator's tools.

**The cause.** A name keeps its subnet through the row that its deletion leaves, and version 16 left none. So the name was created elsewhere, and the backup brought the first cell back.

**The fix.** Nothing can prevent that, since both cells are true. [the comparison](../comparing-a-restored-subnet.md) finds the pair, closes the family and names both cells, as for [bug 4003](bug-4003-a-copied-folder-gave-a-name-two-cells.md), whose tests and cost it shares. The tester's script, which runs version 16, passes.
