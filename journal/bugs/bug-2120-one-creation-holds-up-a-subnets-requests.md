# Bug 2120: one waiting creation held up every request that its subnet relayed

**Found by** the tester of the fix for [bug 1963](bug-1963-a-creation-did-not-wait.md), on real processes. That fix caused it, and no release has it.

**How it showed.** Subnet 2 was down, and chains through subnet 1 held a tenant's room from 0 to 1. A cell on subnet 1 created a member on subnet 0, whose `init` called subnet 1, and rightly waited.
Two other cells' requests, a lookup and a creation that sent nothing, then had no verdict in 40 s. They ended 1 s after the outage. Version 14 answered them in 0.4 s.

**Cause.** A message that waits holds up its sender's later ones. The sender of a relayed request is a manager, which speaks for all its tenant's cells on that subnet.
The fix of 1963 took this for a short delay, but a wait for room can last a whole outage.

**Fix.** A relayed request waits under the cell that made it (`Message::author`), as it would on the name's home. Each cell's requests keep their order.

| Also considered, by reasoning | Why not |
|---|---|
| Undo the fix of 1963 | Creations would again fail in a plain rush |
| Let no relayed request wait behind another | A cell's deletion could overtake its own creation |
| Let a relayed `init` always overdraw | Nothing but the ceiling would hold creations back in an outage, and there they would queue as before |
| Add the cell to the message as a field | It changes the streams' format, and the arguments begin with the cell already |

**Cost.** Routing knows the name of one of the manager's methods. No format changes. The creator's own later requests to that home still wait, as `messages.order` demands.

**Tests.** `a_relayed_creation_that_waits_holds_up_only_its_own_cells_requests`. The random call graphs had no families. With them, in `creations_that_wait_for_an_outage_hold_up_no_other_cells_lookup`, the second story failed before the fix.
