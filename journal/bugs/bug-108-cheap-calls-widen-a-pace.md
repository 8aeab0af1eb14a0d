# Bug 108: cheap calls let another tenant queue any number of costly ones

It is a hole in the fix for [bug 72](bug-72-forwarded-floods.md).

**How it showed.** A rival had a shop forward 1,000 calls a second that cost next to nothing, and then calls of 3,000,000 gas. A user of the shop waited 3.9 s behind them, where the pace means to allow about one.
The wait grows with the rate of the cheap calls and the cost of the others.

**Cause.** A pace (rule Q10) lets as many calls be in flight as were answered in the last second. That assumes that the next calls cost what the last did, and the caller chooses both.

**Fix.** A pace never has room for more than 256 calls.

**Test.** `costly_forwards_after_many_cheap_ones_do_not_keep_clients_waiting`. The user now waits 1.8 s.

**Cost.** It changes what a block does. One tenant forwards at most 256 of another's calls to a subnet in each round trip, which is about 1,000 a second. Chains within one tenant are not paced.

**Limits.** Nothing shows what a call will cost before it has run. If a shop has a handler that takes a whole message's gas, 256 calls of it take 34 blocks.

**Independent attack.** The bound held for one of the rival's cells, but not for several that took turns: [bug 109](bug-109-cells-take-turns-at-a-flood.md).
