# Bug 81: a slow subnet that was nearly idle refused most calls as `Overloaded`

**How it showed.** Four real nodes, with 1.2 s added to every message, had about twenty callers. Their calls were refused again and again with `Overloaded`. Clients
that asked replicas waited up to 26 s for a call that takes 7, and some TypeScript calls ended as unknown after 30 s. It was hidden while such a subnet answered
nothing at all ([bug 22](bug-22-slow-subnets.md)).

**Cause.** A node seals one batch a round, and admission refused any call that had waited 400 ms for one. With a round of 2.4 s, only a call that came just before a batch got in.

**Fix.** The wait is a round and a half if that is longer, up to 20 s (rule V3). That is the most that lies between two batches.

**Test.** `a_slow_subnet_that_is_nearly_idle_refuses_no_call_as_overloaded`, in the simulator, where 120 calls met 354 refusals and now meet none.
On the real nodes the longest call then took 10.6 s.

**Cost.** Where a round takes over 267 ms, a call that really finds no room hears so later. The queue's bounds in bytes and in calls are the same.

**Independent attack.** Eight other slow subnets took 240 calls each in the simulator: 13 nodes, delays of 0.3 to 3 s, slow disks, one slow node, and bare quorums. There were two refusals in all, in the first minute after
a bare quorum's third node became 3 s slow, and none in any second minute. Nothing was changed.
