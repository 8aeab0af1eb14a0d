# Bug 1000: after a subnet's own outage, its waiting calls failed as `Busy`

The tester of the core found it on real processes.

**How it showed.** Forty calls waited for room towards a healthy subnet, and their own lacked a quorum for 7 s. Its first blocks afterwards failed up to half of them as `Busy`, which used up their nonces.

**Cause.** A peer's silence was measured in block time. A subnet that makes no blocks takes no acknowledgements, so its own standstill counted against the peer.

**Fix.** Silence is counted in running time, like every other wait: each block moves the time at which a peer was last heard on by whatever it does not count. That covers skip blocks, and the empty blocks of a subnet that cannot certify.
After a gap of 5 s, a peer that was not yet in trouble gets all its 5 s anew.

| Considered | Why not |
|---|---|
| Running time alone | The first block after a gap counts 2 s. That leaves under 3 s for nodes that have just started to dial and fetch, where 5 are promised |
| A gap of over 2 s counts for nothing | A subnet on slow disks would never find a peer in trouble |

**Tests.** In `outages`: `a_subnets_own_outage_does_not_make_its_waiting_calls_busy`, and `only_running_time_counts_against_a_peer_and_one_that_is_down_is_still_found`.

**Cost.** A peer that failed while this subnet was down or idle is found up to 5 s later, and calls without room wait meanwhile. No format changes.

## A peer with slow clocks

A peer also counted as heard at its header's date. So one whose block time was over 5 s behind was in trouble for as long as it owed anything. A tester showed that: with clocks 10 s slow, 11,613 of 13,921 calls failed as `Busy`, though none waited over 1.4 s.

**Fix.** A subnet times one acknowledgement of each peer at a time, by its own running time. If that comes within 5 s, the peer has been heard just now. A date can still speak for a peer, but never against it.

| Considered | Why not |
|---|---|
| Any header that moves a stream counts as heard now | A subnet that makes a block every few seconds would never be found slow |
| Acknowledgements alone | A sound peer behind a long backlog would be in trouble, which its fresh dates now prevent |
| Subtract the least lag ever seen | Clocks that step back, or a block time that stands still, make the lag grow |

**Test.** `a_peer_is_in_trouble_if_it_acknowledges_late_and_not_if_its_clocks_are_wrong`.

**Cost.** The ledger's row has 4 more bytes, and 18 for each peer that owes an acknowledgement. An older row is read as it is.
A peer that has slow clocks and also takes over 5 s to acknowledge is in trouble, whatever has delayed it.
