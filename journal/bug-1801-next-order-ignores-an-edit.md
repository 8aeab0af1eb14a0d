# Bug 1801: the next resharing ignores an edited address

**Found by** the tester of the fixes of bugs 4 and 769.

**This bug is open.** It is what is left of [bug 769](bug-769-edited-address-ignored.md).

**How it shows.** After a resharing, a member moves by an edit of every network file, and serves. The next `tess reshare` meets beside its former address, fails, and names it as silent. `tess network-file` prints the former address too.

**Cause.** `govern propose members` and `network-file` take addresses from the roster alone. A node can use both addresses, but an order and a file hold one, and nothing tells which is newer.

| Option, none of them built | Verdict |
|---|---|
| Prefer the file | A governor's stale file would undo a move by an order |
| Refuse to propose while the two differ | Every order after a move by an order would be refused, until the file is edited |
| Ask which address answers | Governors may reach only gateways, and an order would depend on who is up |
| Let the ceremony dial and listen on both | It looks sound, but changes the ceremony's links, for which there was no time. It leaves `network-file` wrong |

**Way round.** Name the member's entry, with its new addresses, by `--seat` in the next order.

**Test.** `the_next_order_names_the_address_to_which_a_member_has_moved_by_an_edit` is expected to fail. The last option would need a test that runs the ceremony in its place.
