# Bug 94: a slow subnet serves states that are over 5 s old (open)

**How it showed.** Four real processes had their messages delayed in one run, and their syncs in another. They served 3,012 and 4,042 states that were over 5.5 s old, where rule H5 had promised 5 s.
None was older than 5.5 s and eight times the delay and the sync. No read went back.

**Cause.** The fix of [bug 22](bug-22-slow-subnets.md) lets the limit follow the subnet's lag. Before it, such a subnet kept the limit, and answered next to nothing.

**Why no fix is possible.** A state's age counts from its block's time, which the maker sets before anyone has seen the block. The block must then be sent, synced, notarized, finalized and executed,
and the shares of its header gathered. If that takes over 5 s, every certificate is over 5 s old when it first exists. A replica with a fixed limit of 5 s then never serves, and no call or read is
answered, though all nodes are connected. But a subnet must go on while more than two thirds of it are connected (P7), however slowly. So one of the two promises has to give.

Counting from when the certificate came would only rename the age: the state is as old, and a node that gets its certificates late would call any of them new. Dating blocks ahead would do the same.

**Which gives.** The age, since the old bug was worse. A client sees the age in the certificate, and the TypeScript client marks such a state as stale (F4), whereas no client can work around a subnet that
answers nothing. A read still never goes below a height that its client has seen.

**What is left.** The argument covers only subnets whose certificates, with the gap until the next, take over 5 s. The limit is a multiple of the measured lag, with slack, so it also rises on subnets that are a little quicker
than that. `tess_stale_after_microseconds` shows it.

**Test.** `staleness::a_slow_subnet_answers_calls_and_serves_no_state_that_is_over_5_s_old`, in the simulator, is expected to fail. It delays every node by 2 s, and first checks that a call is answered and that no
certificate is under 5 s old. The states served are 8 to 12 s old. The other tests of `staleness::` hold a quick subnet to 5 s.
