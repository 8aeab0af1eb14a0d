# Bug 4091: a sale did not end when one driver's network failed

**Found** in [the whole launch with separate buyers](../gateway-workers.md#the-whole-launch). One driver of 32 lost most of its packets. It never ended, and the sale left no report.

**Cause.** That run's machines are gone, so the causes are from reading the code. There were four.

- A driver waits for as long as answers keep coming, since an overloaded network can take any time over its backlog. A failing network lets one through within every 45 s, for hours.
- Even in silence, a driver then waited 45 s for each subnet's log in turn. That is an hour with 76 subnets.
- The first driver left a straggler behind after a minute, and gathered the others' files. But it then failed for want of the last part, before it had written the costs or any report.
- A handover had a limit only on silence. One that broke off left half a file in the record, which no reader could then open.

**Fix.** On separate machines every driver and player gives up ten minutes after the trace, and writes what it has. The logs are awaited together. A handover has a deadline, and its files get their names only once all are whole.
The first driver reports on the parts that it has, and names what is `missing`.

Such a record is not checked, and does not pass. The checker needs every call that ran, and would report the lost driver's as violations.

| Option | Why not |
|---|---|
| Give up a minute after the grace | An overloaded sale with a sound record would lose its check |
| Have the first driver tell the others to stop | The one that needs it cannot hear |

Ten minutes leave the first driver time to take the hosts' bills, for which they wait 15. A sale on one machine still has no deadline.

**Tests.** `a_driver_whose_network_has_failed_gives_up_and_keeps_its_record`, `a_sale_that_loses_a_driver_reports_the_others_waits_and_does_not_pass` and `a_handover_that_trickles_ends_at_its_deadline`.
None of them drops packets between real machines. Each was later run with its own part of the fix taken out: the first two fail, and the third never ends. No test shows that the logs are awaited together, that a broken handover leaves no file, or that `drive` sets the deadline.

**Cost.** A backlog that outlasts a sale on separate machines by ten minutes is no longer checked. If the first driver is the one that fails, the others' parts stay on their own disks.
