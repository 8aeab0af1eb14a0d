# Bug 4081: a gateway that was asked for 3,000 connections took 16

**How it showed.** A tester gave a gateway 4,096 files, 16 threads and `connections = 3000`. It served 16 clients, and said that it was ready.

**The cause.** It chose between threads and workers first, and then took 256 files from each thread for dials in transit.

**The fix.** Dials in transit take at most an eighth of a thread's files. The gateway tries one process, and then each number of workers, and takes the first in which every thread's places fit, the reserved ones included.
If none does, it does not start. So one test decides both the choice and the limits. With 1,024 files a process now has 445 places, where it had 252.

**The test** is `a_gateway_either_has_all_that_it_is_asked_for_or_refuses_to_start`, over 300 settings. It costs a call nothing.
