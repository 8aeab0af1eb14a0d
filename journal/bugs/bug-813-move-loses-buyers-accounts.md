# Bug 813: a move took every buyer's account and tickets from their browser

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** At the same address, the page showed no ticket, though the cell had the paid order.

**Cause.** The page kept its key under the present network's id, so it made a new one.

**Fix.** The item is named by the network in the event's terms. Keys that version 13's page made after a move are added to it, and the page uses whichever has an account.

**Test.** "buyers keep their tickets and passkeys through a move, and the organiser can change a price", in the box office's `move.test.ts`. It includes both kinds of browser that version 13 left.

**Cost.** After a move, two more writes to the browser's store when the page opens.

## A key from between two moves

A buyer who joined on version 13's page after one move, and did not come back before a second, had a key under a network that the page no longer asked about.
Reading the item of each network in the lineage would miss the moves that version 13 made, which recorded none. So the page goes through the browser's own items for that cell and role.
Only version 13 left an item without notes, so one with notes is an unrelated event's, and is left alone. The keys join at the end, and the page changes to one if it has an account.

**Test.** "a key that version 13's page made between two moves is used after them, and no other event's is".

The demonstration's storefront names its keys and recovery codes by the present network, and a second reader found that right. Its only server, `OpenShop::run`, founds a new network at every start,
lays out new cells, keeps its guests in memory and deletes the network when it closes. It cannot serve a tenant that has moved, so the present network is always the origin.
