# Bug 769: an edited address was ignored after a resharing

**Found by** the tester of networks that change.

**How it showed.** After a resharing, a node's addresses were edited in every network file, as the guide says, and all nodes restarted. It still listened at the old ones, and its peers still dialled those.

**Cause.** From the first resharing on, the certified roster replaced the file's members, addresses included.

**Fix.** If the file lists a member's link key under another address than the roster, both count. The node listens on each that it can bind, and fails only if there is none.
Its peers try both, beginning with the one that last worked. At first an address that the other list gave to another member was left out, which was [bug 1800](bug-1800-move-to-a-freed-address.md). Clients already used both.

| Option | Verdict |
|---|---|
| Prefer the file | A member that moved by an order would go back to the address in a stale file |
| Note both addresses in the key folder, and take the one that changed last | A move under version 13 left no note, and a key folder from a safe copy has an old one |
| Use both (chosen) | It needs no state, and the handshake shows who has answered |

**Test.** `after_a_resharing_members_move_by_an_edit_or_by_an_order`, whose quorum needs two members that moved by edits and one that moved by an order. It replaces the script `bug_769`.

**Cost.** While the two differ, a node keeps its former ports open if the machine still has that address. `[listen]` overrides that. If only one of two ports is in use, the node warns and starts.
A peer's dial can take 1.2 s longer. The file has no newcomer's keys, so an edit does not move a newcomer.
