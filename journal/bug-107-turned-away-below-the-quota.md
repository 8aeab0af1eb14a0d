# Bug 107: a call can be turned away while its quota of calls in flight has room

Open. The fixes for [bug 42](bug-42-stuck-chains.md) and [bug 71](bug-71-overdrafts-of-calls-in-flight.md) made it.

**How it shows.** A cell's stuck chains hold 12 of its tenant's 16 places towards a healthy subnet, and 64 or more calls wait. The next call that needs a place gets `Overloaded`, against P25.
It keeps its nonce, has changed nothing, and may be sent again.

**Cause.** The last quarter of a tenant's quota is kept for its other cells, and the last eighth of a cell's for its timers (rule Q6). Only so many calls may wait (Q7).

**Test.** `no_call_is_turned_away_while_the_quota_has_room` is expected to fail.

**Why it is left.** Let calls keep coming to a cell whose chains are stuck. Each must be sent, kept or turned away. If all are kept, memory has no bound (X49). If none is turned away below the
tenant's quota, then in the end they are sent until it is full, and the tenant's other cells must either pass it (P25) or wait for a subnet that they do not need (B15). So one of those promises must give way, and
this is the one breach that a client can mend by trying again. The argument does not cover the cell's eighth. That could be given up, but a rush would then fail the cell's timers, which nobody sends again. No fix has been built.
