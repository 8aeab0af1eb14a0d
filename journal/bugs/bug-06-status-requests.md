# Bug 6: requests for the status outlived their connection

**How it showed.** One stranger opened a WebSocket, asked for the status 64 times and left, again and again. The node grew from 32 to
514 MiB in 30 s, and afterwards did not answer an honest request for the status.

**Cause.** The bound of 64 was for each connection, but all requests waited in one queue, and a closed connection's stayed there.

**Fix.** Requests are kept under their connection, and are dropped when it closes, whether or not the core has answered. Connections
take turns by account, so one address's thousands do not delay another's one (`crates/node/src/api/status.rs`).

**Tests.** `requests_for_the_status_end_with_their_connection`, on real processes, in which the node now stays at 33 MiB. The two unit
tests in `status.rs` count what is kept, and who goes first.

**Cost.** A push and a pop of a fair queue for each status.

**Independent attack.** Nothing was found. A real node and a real gateway each took about 100,000 visits in 6 s, in each of four ways: over HTTP, on sockets that were reset, on sockets that were never read, and from 200 addresses.
Neither passed 50 MiB, and an honest request for the status was answered within 20 ms meanwhile.
