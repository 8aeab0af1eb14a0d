# Bug 4056: after a restore, gates, pages and extra servers stayed dead

**Found by** a tester. 25 s of a sale cost them five minutes, and a reload did not help.

**Cause.** A client refuses any state below a height that it has seen. Clearing a browser's heights also drops its key.

**Fix.** A page or a server that hears nothing makes a second client, which has the subnet make a block for it. If that block is lower than the first client's height, the chain has gone back, whatever any clock says. A page then reloads with the client's new option `restore`, and shows a notice until it is dismissed. A server logs it, and takes a new client.
A page first looks at the relayed proof, so an outage costs no further connections.

**Rejected.** Lowering the stored height: tabs and the durable copy merge heights to the highest, so it would come back.

**Tests.** "after a restore, a page and a gate say so and go on with their keys", and the next, for a server.

**Cost.** A page that is cut off asks for the cached proof every 5 to 60 s.

**What is left.** A page that first looks after the new chain has passed its height is not told.
