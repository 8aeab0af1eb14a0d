# Bug 3081: answers did not forbid caching

**Found by** the tester of deployments, with nginx's cache in front of a real bridge.

**How it showed.** A read was older than the bridge's last verdict, and was served without the token. A gateway's newest certificate went stale too.

**Cause.** No answer had `Cache-Control`, which lets a cache choose a lifetime for a 200 or a 404.

**Fix.** `tess_server::reply` makes every answer of nodes, gateways, admin ports and the bridge, and sets `no-store`. Marking only the routes that change was not tried: all but a backup's pieces do, and a new route would start out wrong.
`gatehouse serve` sets it on everything but its files, which get `no-cache`, so that a phone still saves the download. It also asks for its provider's ledger with `no-cache`. The mock provider and the auction house's server set it too.

**Tests.** `no_answer_of_a_bridge_a_node_or_a_gateway_may_be_cached`, and "no cache may give an answer of the box office without asking it".

**Cost.** 25 bytes in each HTTP answer. WebSockets have none.
