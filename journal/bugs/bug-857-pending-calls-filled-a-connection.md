# Bug 857: calls that waited for a stalled subnet held up requests to a healthy one

**Found by** the tester of the clients.

**How it showed.** A server had 300 accepted calls that waited for a subnet without a quorum. Its read and its call of a cell on a healthy subnet took 11.6 s.

**Cause.** An accepted call kept one of its connection's 256 places at a gateway for a minute, and hedges filled all three gateways. Every other request got `Overloaded`.

**Fix.** When a connection has no room, a call of its own that was accepted over 2 s ago gives up its place, and its sender is told `Overloaded`. Every client then asks again, so such calls take turns.
The 2 s count from the block that accepted the call, or each resend would win them anew.

**Test.** `calls_that_wait_for_a_stalled_subnet_give_way_to_their_connections_other_requests`.

**Cost, and what else was considered.** One small allocation for each relayed call, and a call that has given way may get its verdict some seconds late. The tester proposed that the client keep only some accepted calls at a source.
But a client cannot withdraw a call, and each kind of client would need the rule. Not counting accepted calls at all would have removed a bound on the gateway's memory. Cancelling a relay whenever its record
is dropped was nearly built: a stranger's copy with a bad pass replaces that record, and would have ended the true sender's wait.
