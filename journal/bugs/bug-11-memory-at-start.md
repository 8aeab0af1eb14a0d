# Bug 11: a node needed many times more memory to start than to run

**How it showed.** A node that ran in 241 MiB needed 2,194 MiB at its next start, after a tenant had made small writes all over a store
of 27 MB. After 43 s of large replies it needed 1,734 MiB. Under a memory limit, every node would have died at each start.

**Cause.** A version waited 96 heights for its certificate, and none comes while a log is replayed, so 96 copies of all that a block
changes were in memory. And a start reads every outcome in one scan, during which nothing was evicted.

**Fix.** While memory is short, only the newest eight versions wait, and one in every 96 (rule H7). That one is there so that a node
whose certificates always come late still gets a checkpoint. A scan lets nodes be evicted after each megabyte.

**Tests.** Two count bytes, and do not depend on the machine: the simulator's
`cold_states::a_subnet_replays_its_log_within_its_memory_budget`, and the state's `a_long_scan_keeps_to_the_memory_budget`.
The three `large_states::..._can_start_...` measure real processes.

Those three were changed, because the first form passed without the fix on a machine that made smaller blocks. They now run with a budget
of 64 MiB, and allow a start 128 MiB more than the run took, where they allowed 1,536 MiB in all. The two that replay a log have the
checkpoint taken away, so that at least 120 blocks are replayed on any machine.

**Cost.** While memory is short, a certificate that comes over eight heights late finds its state gone. Reads then wait for a later one,
and that height is not pinned. Eight versions can still be over the budget, if one block changes an eighth of it.

**Independent attack.** The lone node's test fails on the old programs, with 898 MiB to start against 94 to run. Rule H7 was read for a version that it frees too early: a certificate
for one is ignored, and pinned, leased and retained ones stay. That reading found nothing.

A second attack, by [ordeals](../simulator.md#ordeals), found that the rule had made a stall for good, now mended. A node pinned the height of a certificate that came for a state which it had freed, and offered it. Nodes that are short
of memory do so together, as when many blocks become final at once. If the subnet then needed a node that had no state, that node asked for the one snapshot for ever, and without it no later pin could come.
The state's worker now reports such heights, and the pin moves to the newest certified state that is held.
`cold_states::a_node_that_is_short_of_memory_offers_a_state_that_it_still_has` failed first, with one node of four down and one wiped. It has not been run on real processes.

A third attack found two holes in that, both mended. Each test failed first, and neither hole was run on real processes.

- *A stall for good, in 1 of 500 seeds.* The pin went back to a held state, but the batches after that had been freed in favour of the pins that were gone. The wiped node fetched the state, and could not execute on.
  A node now keeps the batches after the newest certified state that it holds (`and_it_still_has_the_batches_after_that_state`). While certificates come too late, that takes more memory.
- *A lost pin.* A state that rule J2 was to pin was freed, because sixteen empty blocks were handed to execution with it. Only four are now (`nor_does_it_free_a_state_that_it_must_pin_again`).
  A stall would need every live node to lose its pin, and no run showed one.

A fourth attack measured the memory that those batches take, under 80 KB of calls a second for 150 s and with no memory budget. Whether all certificates came up to 4 s late, or one node's up to 35 heights late, no sample was over 1.9 MB, and none grew.
A node that got no certificate at all freed nothing, with any budget ([bug 134](bug-134-no-certificates.md)). The limit of four blocks was only read: it ends with the block that is to be pinned.
