# Bug 163: one stranger stopped the ceremony, and an honest member was named

**How it showed.** A tester of the operator's tools found it. One address kept 600 idle connections at one participant's port. Nobody's dial got through, and the ceremony ended by naming that participant as silent.

**Cause.** The 256 places for handshakes went to whoever came first, and the queue behind them outlasted a dial.

**Fix.** Every connection is accepted at once. When no place is free, it takes one from the address that has most, or is closed if its own has about as many.

**Test.** `a_stranger_who_keeps_many_connections_open_does_not_hold_up_the_ceremony` fails without the fix.

**Cost.** A participant that finds no place dials again, where it used to wait in the queue.

**Limits.** A stranger with 256 addresses can still fill the places. The roster names hosts to dial, and not the addresses that they dial from.

**Independent attack.** In a second tester's rerun the ceremony ended in 1 s. But the fix had made a new bug: a place could be taken when its caller already thought the handshake done, and that caller never dialled again.
That stopped a ceremony of 390 with no stranger. The listener now sends one byte when it has kept the connection, and the caller dials until it has read that. So all participants need a release that does this.
`a_participant_dials_again_if_its_handshake_is_dropped_when_it_thinks_that_done` fails without it.

In a third tester's rerun the ceremony of 390 finished, and so did three beside a stranger with many addresses.
