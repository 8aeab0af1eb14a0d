# Bug 107: a call can be turned away while its quota of calls in flight has room

Open. The fixes for [bug 42](bug-42-stuck-chains.md) and [bug 71](bug-71-overdrafts-of-calls-in-flight.md) made it.

**How it shows.** A cell's stuck chains hold 12 of its tenant's 16 places towards a healthy subnet, or 14 of its own 16, and 64 or more calls wait. The next call that needs a place gets `Overloaded`, against P25.
It keeps its nonce, has changed nothing, and may be sent again. A rush with no fault can do the same.

**Cause.** The last quarter of a tenant's quota is kept for its other cells, and the last eighth of a cell's for its timers and for the sends of its chains (rule Q6). Only so many calls may wait (Q7).

**Tests.** `no_call_is_turned_away_while_the_quota_has_room` and `no_call_is_turned_away_while_the_cells_own_quota_has_room` are expected to fail.

**Fix and cost.** There is no fix, and so no cost.

**Why it is left.** Let calls keep coming to a cell whose chains are stuck. Each must be sent, kept or turned away. If all are kept, memory has no bound (X49). If none is turned away below the
tenant's quota, then in the end they are sent until it is full, and the tenant's other cells must either pass it (P25) or wait for a subnet that they do not need (B15). So one of those promises must give way, and
this is the one breach that a client can mend by trying again.

**An attempt that failed.** The cell's eighth was taken away, and a timer that found no room was undone and waited in the clients' line. The second test's call was then turned away only at a full quota, and
`a_rush_leaves_room_for_the_cells_timers` still passed. But timers are not all that needs the reserve.

- In a rush with no fault, a chain took a payment, and its answer handler then found no room for a send and failed as `OverQuota`. The payment stayed taken. `a_rush_leaves_room_for_the_sends_of_chains_under_way` shows this, and now guards the reserve.
- [Bug 73](bug-73-calls-that-need-two-subnets.md) came back, since a call that needs two subnets gets its places from the reserves.

Such a step cannot wait as a timer can. It holds room meanwhile, so two of them could wait for each other (X43), and a limit on that wait only fails it later. Nor may its send pass the quota (P25).
The attempt traded a call that can be sent again for half of a deal, so it was not kept.

**Independent attack.** The argument holds, with P25 read to the letter, so that `Overloaded` is a refusal and only calls in flight count.

- The first test has one cell on its subnet, so no other cell needs the quarter there. But a tenant may create one at any time, and room that stuck chains have taken cannot be taken back.
- Charging the calls that wait to the quota of storage would turn them away only at a quota. But stuck chains would then fill the storage, and fail every cell's writes, which breaks B15 worse.
- The argument covers the eighth too while chains are stuck. Put a timer, or a step that sends, in the place of the other cell: once clients have filled the cell's quota, it must pass that, fail, or wait for a subnet that it does not need.
- It does not cover a rush with no fault. No saved promise forbids giving up the eighth there, and what speaks against it is the loss above.

A tenant is never turned away while it has asked for little: by then at least 64 of its calls wait beside those in flight.

Another reader checked the argument for the eighth, and it holds as far as it is claimed. For a rush with no fault there is no proof, only the attempt that failed.
