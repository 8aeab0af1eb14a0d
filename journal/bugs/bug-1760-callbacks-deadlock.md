# Bug 1760: waiting callbacks deadlocked their tenant

A tester of the fix for [bug 1501](bug-1501-callbacks-dropped.md) found it on real processes.

**How it showed.** With no fault and the default quotas, 500 callbacks that each sent 500 calls stopped for good after 304. So did 20,000 callbacks of one call each, once their quota was cut. No cell of the tenant could then begin a call.

**Cause.** A callback had free turns only within half of the overdraft, and the places that waiting messages hold counted towards that. Once they alone filled it, nothing could free one.

**The invariant (rule `waiting.progress`).** While no subnet is in trouble and the tenant is not suspended, the oldest of the cells' messages that wait for room towards a subnet gets a free turn, *whatever any count of calls in flight says*, and that turn ends it.
A count can put the turn off by 10 s at most. Tickets only rise, so each message becomes the oldest. Progress thus rests on time and gas alone, and never on another message.

**Fix.** The condition is gone. That alone would turn the hang into failed callbacks (bug 777), at one a block. So (rule `waiting.parked`) up to 262,144 places that waiting messages hold are left out of the bound,
and a callback that has waited 10 s goes on if only such places deny it room. The 10 s are there so that an outage is found first: otherwise callbacks could multiply behind one that waits for it, which is bug 1504.

| Considered | Why not |
|---|---|
| A free turn only when nothing else is in flight | Calls that wait behind another subnet's callbacks look as if they were in flight, so two subnets would wait for each other |
| Only leave waiting answers out of the bound | The same, and a cell that calls itself parks calls too |
| Leave out any number of places | Callbacks that multiply would fill every replica's memory |
| Wait at the last bound, rather than fail | That is this deadlock, further off |
| Undo the fix of 1501 | It lost sends after one query in an outage |

**Tests.** In `progress`: two of fanning out, one of a cut quota, and the property `once_every_subnet_is_back_every_call_ends_in_order_and_nothing_waits`, over random calls, callbacks, draws, timers, quotas and outages. All fail without the fix.

**Cost.** A tenant with any quota can have 262,144 more calls in flight, about as many again as the default quota allowed. It starts no chain until such a backlog has drained.

**What is left.** Each pair's order makes a fan-out go breadth first, so no bounded memory fits every one. Past the larger bound, callbacks' sends are refused. Cutting a quota under that many calls in flight does the same. No test reaches that bound.
Places that are parked on another subnet still count against awaited answers and cells' calls.

**The rest, fixed in version 15.** The tester's fan-out of 600 × 600 lost 126 of its handlers, since the bound refused their sends. The wrong guess above was that waiting at the last bound must deadlock: it does not if the bound rises with the wait
(rule `waiting.ceiling`; [the design](../overdrafts-that-slow-down.md) has the options and the cost). The test is `callbacks_that_fan_out_past_the_ceiling_wait_and_all_run`.

**Tests of what is still open.** Both are expected to fail. In `a_fan_out_of_a_million_calls_does_not_wait_on_an_idle_subnet` the subnet falls idle after 317,000 calls. In `the_contexts_of_overdrawn_calls_take_no_more_than_the_storage_quota` contexts take 36 MB under a quota of 16 MiB.
A ceiling on bytes was not built. It needs a new stored count that follows each call through groups and write-offs, and no count says what calls from before an upgrade carry.
