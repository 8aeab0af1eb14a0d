# Bug 4034: one address's dials made a gateway kill its workers

**How it showed.** A tester ran a gateway as an ordinary user with 1,024 files, held its workers up for 0.3 s, and dialled 9,000 times. It killed 36 of its 40 workers.

**The cause.** Linux refuses to pass a file once its user has more in transit than it may open. Each worker could have 256, and any failure of `sendmsg` counted as the worker's end. Root is exempt, so no test saw it.

**The fix** has two halves. The dials in transit to all workers share one budget, of half the gateway's files. And only a closed socket means that a worker has ended. After any other failure the same dials are tried again in 10 ms,
while the worker's reports are still read. The budget alone would not do, since the kernel counts all of a user's processes.

**The tests** are `dials_that_the_kernel_refuses_to_pass_are_passed_later_and_cost_no_worker`, which fails two of three such messages, and `a_gateway_either_has_all_that_it_is_asked_for_or_refuses_to_start`.

**The cost.** None for a call. Under a low limit a worker has only a few dials in transit, so one that is stopped holds up the port sooner, for at most 0.75 s.
