# Bug 3160: a hung disk held a bridge's call past its timeout

**How it showed.** With syncs that never returned, a call had no answer in 40 s against a `--timeout` of 5, and nothing was logged.

**Cause.** Only waits for the network had the limit.

**Fix.** Every wait for the store's writer or for the keyring goes through `disk::in_time`, which logs a warning. A call that is signed goes on when the disk does, so its requests get 504 and `unknown`, again after each further timeout.
One that was still being sealed gets 503, since nothing was sent.

**Test.** `a_hung_disk_holds_no_request_past_the_timeout_and_the_call_then_runs_once`.

**Reads.** The bridge's main thread reads the store and the keyring in six places, some of them between two steps that nothing may come between. Moving each to another thread would have reopened those races, and the next such read would bring the fault back.
So the thread for HTTP watches the main one's pulse instead, and answers 504 and `unknown` while that has stopped for longer than the timeout. The opening of sealed fields for a read, which is on another thread, now has the limit too.
The test is `a_disk_that_hangs_on_reads_holds_no_request_past_the_timeout`.

**Cost.** While one read hangs, requests that need no disk get 504 too.
