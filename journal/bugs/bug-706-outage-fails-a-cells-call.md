# Bug 706: an outage failed a call that needed only healthy subnets

The tester of the core found it on real processes.

**How it showed.** A wallet's chains went through a healthy subnet to one that was down, and so held all the wallet's room towards the healthy one. Another cell called the wallet, whose handler
sent to the healthy subnet alone. That call failed as `OverQuota`. With the third subnet up, it was served.

**Cause.** [Bug 42](bug-42-stuck-chains.md) made only clients' calls wait. A cell's call holds its caller's room, and "nothing holds room while it waits for room" was the proof that circles cannot deadlock.

**Fix (rule `waiting.cells`).** A cell's call waits like a client's. Its caller's room stays taken, so the pressure reaches back to the clients, on any subnet, and memory stays bounded. While it waits, every subnet is probed.
If none is in trouble, the room may be held by a circle, so the oldest call goes on in each block and overdraws, as paced calls already did. If an answer waits behind the call, it has twice the quota even in an outage:
two cells that call each other are the usual circle.

A tenant's own messages can now both wait and be held. So a message keeps one ticket in both queues, and goes behind only a lower one.

| Considered | Why not |
|---|---|
| Correct the manual, as the tester proposed | It weakens a promise |
| Fail as `Busy` | It breaks P18, and still costs the answer |
| Overdraw at once, like `quota.late-sends` | Nothing stops callers on other subnets, so a long outage reaches the bound. The call then fails all the same, and so do the later steps for which that overdraft is kept |
| Wait 15 s, or longer in an outage, and then fail | This was built first. `all_chains_end_and_give_their_room_back_whatever_the_operator_does` found a circle at seed 4, which stood still for the 10 minutes that follow an outage. The wrong guess was that only answers close circles |
| Free an answer's room as soon as it queues behind a call | New chains could then add answers to that queue without bound |

**Tests.** The module `outages` of execution. `an_outage_fails_no_call_that_needs_only_healthy_subnets` is the tester's case. Others cover callers of any tenant and subnet, an outage of over 10 minutes, circles,
the overdraft's bounds, clients beside a flood, and the order of each pair under random suspensions. That last test, and the routers' property test, which now has such calls, compare the live router with a loaded one.

**A changed test.** `a_step_that_cannot_wait_is_not_busy_for_a_healthy_subnet_either` demanded this very `OverQuota`. It is now `a_cells_call_is_not_busy_for_a_healthy_subnet_either`, and demands a reply in the same story.

**Cost.** The sender's later messages to that cell wait behind its call, even those that need no room, since each pair keeps its order. Free turns pass the quota: by about 64 calls in the seconds before an outage is found,
which with a quota under 32 also stops the cell's new chains to other subnets until it ends. A waiting call's row has one more byte, which a migration adds. While cells' calls wait, each stream carries a probe every 2 s.

**What is left.** During an outage anywhere, a circle that has filled its quotas waits until the outage ends. If two other subnets cannot reach each other, but both answer this one, free turns go on, and calls fail
once the tenant has overdrawn by over 8,192.

**The rest, fixed in version 15.** A subnet now tells its peers of an outage that it sees, and whose chains that stops. So a partition between two others gives a stuck tenant no free turns, and lifts the limit on a client's wait.
A free turn also fails no call any more. See [the design](../overdrafts-that-slow-down.md), and [bug 1840](bug-1840-an-unused-subnets-outage.md) for circles.

The test is `a_long_partition_between_two_other_subnets_fails_no_call_and_overdraws_little`. `free_turns_overdraw_a_little_at_once_and_at_most_half_of_what_later_steps_may` demanded that 34 of its 200 calls fail.
`free_turns_overdraw_a_little_at_once_and_then_fail_no_call` tells the same story, and demands all their sends.

The overdraft itself remains, as an exception to P25. `a_call_that_waits_for_room_keeps_to_the_quota` is expected to fail, with 5 calls in flight under a quota of 4.
