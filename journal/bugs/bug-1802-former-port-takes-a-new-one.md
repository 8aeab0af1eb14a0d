# Bug 1802: a member's former peer port took the place of its new API port

**Found by** the tester of the fixes of bugs 4 and 769.

**How it showed.** An order moved a founder's API to its former peer port. After a restart the node was ready, but clients that went by the roster had their connections reset.

**Cause.** [The fix of bug 769](bug-769-edited-address-ignored.md) compared the file's address only with other members' ports of the same kind, and the peer port was opened first.

**Fix.** The file's address is [a last resort](bug-1800-move-to-a-freed-address.md) if the roster uses it for any port of any member. The same mistake could take a port that `[listen]` names, so those are now opened first.
Comparing them would not do, since `0.0.0.0:7100` collides with an address that is spelled otherwise.

**Test.** `a_listed_address_gives_way_to_any_port_of_the_roster`. An admin port at the former peer port was tried once on real processes, and has no test.

**Cost.** After a resharing, an edit cannot move the API to the roster's peer port on the same machine. It looks like a stale file, and the roster wins. An order or `[listen]` can.
