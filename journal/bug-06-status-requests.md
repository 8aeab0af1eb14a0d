# Bug 6: requests for the status outlived their connection

**How it showed.** One stranger opened a WebSocket, asked for the status 64 times and left, again and again. The node grew from 32 to
514 MiB in 30 s, and afterwards did not answer an honest request for the status.

**Cause.** The bound of 64 was for each connection, but all requests waited in one queue, and a closed connection's stayed there.

**Fix.** Requests are kept under their connection, and are dropped when it closes, whether or not the core has answered. Connections
take turns by account, so one address's thousands do not delay another's one (`crates/node/src/api/status.rs`).

**Tests.** `requests_for_the_status_end_with_their_connection`, on real processes, in which the node now stays at 33 MiB. The two unit
tests in `status.rs` count what is kept, and who goes first.

**Cost.** A push and a pop of a fair queue for each status.

**Independent attack.** By reading only, and nothing was found: every ending of a connection, over HTTP too, reaches `closed`, which takes it out of all three
collections. The other things that the router keeps for a connection end at the same place, and a gateway's requests for the status hold a permit.
