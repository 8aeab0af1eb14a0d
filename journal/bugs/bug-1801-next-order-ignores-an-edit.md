# Bug 1801: the next resharing ignores an edited address

**Found by** the tester of the fixes of bugs 4 and 769.

It was what was left of [bug 769](bug-769-edited-address-ignored.md).

**How it shows.** After a resharing, a member moves by an edit of every network file, and serves. The next `tess reshare` meets beside its former address, fails, and names it as silent. `tess network-file` prints the former address too.

**Cause.** `govern propose members` and `network-file` take addresses from the roster alone. A node can use both addresses, but an order and a file hold one, and nothing tells which is newer.

| Option | Verdict |
|---|---|
| Prefer the file | A governor's stale file would undo a move by an order |
| Refuse to propose while the two differ | Every order after a move by an order would be refused, until the file is edited |
| Ask which address answers | Governors may reach only gateways, and an order would depend on who is up |
| Let the ceremony dial and listen on both | Alone, it leaves `network-file` wrong, and so a newcomer cannot reach that member |
| **That, and let the file hold both** | Built. The others were only reasoned |

**Fix.** Nobody has to decide which address is newer. A resharing listens and dials beside the same addresses as a node, by the same code. They stay out of the roster's fingerprint, since members' files may differ. `tess network-file` keeps an edited address under `other_addresses`, the field of [bug 1940](bug-1940-added-subnet-without-founders.md).

**Cost.** The order still names the former address, so clients still need the new file. After a move by an order, the printed file keeps the founder's former address too, which was thought to cost a client one failed dial. It cost far more: see [bug 2140](bug-2140-former-address-printed-first.md).

**Test.** `the_next_resharing_reaches_a_member_that_has_moved_by_an_edit`. It replaces a test that expected the order to name the edited address, which is the first option above. The new one occupies the port beside the former address, gives one member only the printed file, and runs the resharing and the handover.
