# Bug 4056: after a restore, gates, pages and extra servers stayed dead

**Found by** a tester. 25 s of a sale cost them five minutes, and a reload did not help.

**Cause.** A client refuses any state below a height that it has seen. Clearing a browser's heights also drops its key.

**Fix.** A page or a server that hears nothing makes a second client, which has the subnet make a block for it. If that block is lower than the first client's height, the chain has gone back, whatever any clock says. A page then reloads with the client's new option `restore`, and shows a notice until it is dismissed. A server logs it, and takes a new client.
A page first looks at the relayed proof, so an outage costs no further connections.

**Rejected.** Lowering the stored height: tabs and the durable copy merge heights to the highest, so it would come back.

**Tests.** "after a restore, a page and a gate say so and go on with their keys", and the next, for a server.

**Cost.** A page that is cut off asks for the cached proof every 5 to 60 s.

## A page that looks late

Heights tell nothing once the new chain has passed the page's. So a gate that was closed meanwhile, or whose backup lacked only seconds, went back in silence, and admitted used tickets again. A buyer whose joining was lost was told that the account had moved.

A page now notes the time of the last block that it has heard of. After a silence of 5 s it reads the chain's time gaps, and if that block lies in one, the chain has lost it. The test is "so does one that first looks when the new chain has passed its height…". With a real restore that lost 6 s, a gate and two buyers were each told once.

**Cost.** One read after each silence, by gates and by buyers who have an order or have lost their account. Others make none, since a whole crowd would.

**What is left.** The gaps rest on the nodes' dates, so clocks that hide the pause hide it from such a page. A gate whose last 3 s alone were lost may not be told either.

## Without clocks

A page now notes the height of its last block too, and asks whether the chain records a restore above it. That also covers a gate that lost only the scans after that block. A silence counts by the device's clock as well as the nodes'. While the subnet only suspects a restore, the page asks again each second.

**Tests.** The last three of `restore-notice.test.ts`. **Cost.** Two more rows in that read. A page is told of a restore even if it has lost nothing by it.
