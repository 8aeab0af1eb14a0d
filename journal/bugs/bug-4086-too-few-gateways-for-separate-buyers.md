# Bug 4086: `onsale --buyers` started too few gateways

**Found** by a review of version 17, which ran `cargo xtask onsale --subnets 4 --scale 0.1 --seconds 10 --buyers` three times on each of two versions.
Holds took 5,575, 6,893 and 8,150 ms, where they had taken 469, 461 and 545.

**Cause.** The driver gave each gateway one thread, which was right while it started one for every few thousand users. When gateways got workers it went down to three, and kept the one thread.
That sale needs over five cores of gateways, and they could use three. With `--gateway-cores 6`, which gave each two threads, the review measured holds of 374 to 664.

**Fix.** The exception is gone. Gateways always share out their machine's cores as threads, as they did on cores or machines of their own. A gateway wakes only the threads that its connections need.

**Test.** `the_gateways_of_separate_buyers_get_the_machines_cores_by_default` follows the command line to the number of threads. With the exception put back it fails, with one thread for each gateway.

**Cost.** A gateway with several threads takes [about 0.05 core more](../gateway-threads.md#what-a-request-costs) when it is nearly idle.
