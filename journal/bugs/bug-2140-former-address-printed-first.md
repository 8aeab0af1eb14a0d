# Bug 2140: the printed network file led to a member's former address

**Found by** the tester of the fixes of bugs [1801](bug-1801-next-order-ignores-an-edit.md) and [1940](bug-1940-added-subnet-without-founders.md), which caused it.

**How it showed.** After a move by an order, `tess status` with the printed file could not reach the serving mover, and `govern activate` refused a second move. Once another subnet had reused two former addresses, 5 of 16 new clients' calls failed with `WrongSubnet`.

**Cause.** `tess network-file` took every address of the file that differed from the roster's for an edit. It kept that one for ever under `other_addresses`, which clients try first. The guess that this costs one failed dial was wrong twice: some commands dial only once, and the dial need not fail.

**Fix.** Where the API addresses differ, the command asks for the node's status at each, and prints those at which that very node answers. If none does, or the command uses gateways, it prints all, the roster's first.

| Option | Verdict |
|---|---|
| Have clients try the entry first | Reasoned: wrong for an edit and for an added subnet, and one failed dial would still lead to the former address |
| Always drop the file's address | Reasoned: that is bug 1801 again |
| Tell an order from an edit by the state | Reasoned: a roster does not say which entries its order named |
| **Ask the member** | Built. Bug 1801 rejected this for orders, but a file is only advice, and can list all when in doubt |

**Cost.** An address that swallows dials delays the command by its timeout.

**What is left.** If only the peer address has moved, both are still printed. Clients do not use it, and nodes check each other's keys. A client whose file is older than the move still starts at the former address.

**Test.** `the_printed_network_file_leads_to_where_a_moved_member_answers`. Without the fix it fails, since a new client never reaches all four nodes.
