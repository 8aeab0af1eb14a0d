# Bug 4003: data folders that went back by copy gave a name a second cell, which hid the first

**Fixed in part.** Found by a tester, from a line in SECURITY.md.

**How it showed.** Subnet 0's folders went back to copies from before a family gained a list. It created a second, empty `lot/vase`, `tess realign` exited with 0, and a read gave 500 or nothing, by which subnet answered first.

**The cause.** A copied folder vouches for its chain, so nothing is suspected. `realign` looked for no doubles, and every client took the first cell that it was shown.

**The fix.** [the comparison](../comparing-a-restored-subnet.md) lists the members of every home, and closes the family if a name has two. Both clients hear all the subnets that they have asked, and fail on two cells. Deleting the second cell used to leave a row that kept the name on that subnet, so the next request made a third. `learn_member` removes that row, on proof of the living cell.

**What is left.** The second cell can still be made before `realign` is run. It is then never handed out by a client that reaches both subnets, but a creator's own request gets it.

**The tests.** `a_name_that_has_two_cells_leads_to_neither_until_one_is_deleted` on real processes, `a_name_that_a_copied_folder_gave_a_second_cell_is_closed_until_that_is_deleted`, and "a name that has two cells leads to neither" in TypeScript.

**The cost.** A search takes as long as the slowest subnet that it asks, and at most 1 s longer than before.
