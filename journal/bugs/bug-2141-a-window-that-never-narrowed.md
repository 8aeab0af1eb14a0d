# Bug 2141: a maker's window stayed wide for ever

**Found by** the tester of the fix of [bug 708](bug-708-backlog-on-thin-links.md).

**How it showed.** Bulk messages crossed fast links. Later the links fell to 2 Mbit/s and a backlog came. Four nodes then answered no local call for 12 s, against 2.7 s without the earlier messages.

**Cause.** A window narrowed only when its maker's own lost height was executed. So every maker had to send 512 KiB, and lose, to learn that the links had changed.

**Fix.** As in TCP, a window holds only while it is used. It returns to its first size once no block has taken a slice for 2 s. A block that left nothing out takes a quarter off, down to twice what it carried, so a trickle does not keep it wide either.

| Option, each only reasoned | Verdict |
|---|---|
| Only narrow with unused blocks | An idle subnet makes too few blocks |
| Lapse some time after the maker's own last full block | Turns among 13 distant nodes are often seconds apart |
| Reset at any block without slices | A lying maker would reset everyone |

In one run of the tester's script, the longest time without an answer is now 2.6 s, and the backlog arrives in 37 s.

**Cost.** After a pause a maker again needs five full blocks to reach 512 KiB. The effect on the standard sale was not measured.

**What is left.** By reasoning, links that thin in the middle of a backlog still meet wide windows. One block of 512 KiB to three peers takes 6 s at 2 Mbit/s. One try to show that in the simulator did not: links that fell to 2 Mbit/s right after 1,000 messages of 15 KB in 2.5 s held no call for 5 s.

**Tests.** `a_wide_window_lapses_when_no_stream_moves` and `a_wide_window_narrows_while_blocks_do_not_use_it`.
