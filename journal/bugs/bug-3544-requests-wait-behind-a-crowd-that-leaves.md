# Bug 3544: requests waited behind a crowd that leaves

**How it showed.** On a quiet machine, `rush --scenario workers` broke P7: "subnet 0 answered no waiting call during 96.9..107.4 s". Its ramp left 6 events unanswered. Three runs on a shared machine passed the checker, but in each
the last dozen or so buyers were served 3 to 9 s after the rest.

**Wrong guesses.**

- *The clients' backoff.* A trace of the last buyers shows a dial every 3 to 3.5 s, as the policy says, and one connection each.
- *Dials that outlive their clients.* These are real. A dial whose last ACK met a full backlog is repeated by its kernel for half a minute, even after it is closed. For 28 s after a small rush had been served, 1,200 a second still came.
  The gateway now drops them as it accepts them, but the stragglers stayed.

**Cause, as far as it is shown.** Once the trace has ended, each player exits as soon as its own buyers have their answers. So nearly all of 140,000 connections close within a second or two, while a few buyers still wait. In both runs with counters,
`connections` was falling by thousands a second during exactly that wait. The traced buyers then waited up to 1.7 s for a ping's answer on an open connection, which takes 50 ms during the rush itself.

A close is a turn in the fair queue like any other, and each comes from another address. So a new request waits for all the closes ahead of it, on a core that a dozen workers share. At 10,000 to 25,000 closes a second, that is
6 to 14 s in all. We did not trace a wait of the whole 10 s, and have no record of the ramp's six.

**It is the gateway's fault,** since a balancer that restarts would do the same. So the drill is unchanged. No answer is wrong or lost.

**The fix.** When a connection must queue, it asks the kernel whether its client has left, and then queues in a third `Stage`. Open connections, handshakes and those that leave share a busy thread as 6, 2 and 1.
With the last at a thirteenth, places would be freed hardly faster than handshakes take them.

**The test** is `a_request_does_not_wait_behind_a_crowd_that_has_left`. `rush` has since [broken no promise](../first-event.md#rush) in one run on a quiet machine.

**The cost** is one `poll` for each turn that must wait, and none on a thread with time to spare. A client that closes its side before its answer waits among those that leave.
