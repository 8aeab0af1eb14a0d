# Bug 1800: a member ignored an order to move to a former founder's address

**Found by** the tester of the fixes of bugs 4 and 769.

**How it showed.** A founder was replaced, and an order moved another to the addresses that it had freed. The mover listened only at its former ones, and exited where it could not bind those.

**Cause.** [The fix of bug 769](bug-769-edited-address-ignored.md) left out the roster's address if the network file gave it to another key, even one that had left.

**Fix.** That rule is gone. Peers dial both addresses, and the node always tries the roster's. If the roster has another use for the file's address, the node opens it only when it cannot open the roster's.

| Option | Verdict |
|---|---|
| Leave the address out only if its holder in the file is still a member | That member may have moved on by an order. Two moves by orders look exactly like two moves back by edits |
| Always listen on both | On one machine, a former address takes another member's port |
| Never use a listed address that the roster gives to another | An edit could not move a member to a machine that another has left by an edit |
| Use it as a last resort (chosen) | Wherever the node ends up, its peers dial it there |

**Tests.** `an_order_can_give_a_member_an_address_that_another_has_freed` and `the_last_resort_is_opened_only_if_nothing_else_can_be`.

**Cost.** While a member is down, its peers may dial another member at its former address, and warn that the wrong node answered. That ends at the greeting, before TLS.
