# Bug 3160: a hung disk held a bridge's call past its timeout

**How it showed.** With syncs that never returned, a call had no answer in 40 s against a `--timeout` of 5, and nothing was logged.

**Cause.** Only waits for the network had the limit.

**Fix.** Every wait for the store's writer or for the keyring goes through `disk::in_time`, which logs a warning. A call that is signed goes on when the disk does, so its requests get 504 and `unknown`, again after each further timeout.
One that was still being sealed gets 503, since nothing was sent.

**Test.** `a_hung_disk_holds_no_request_past_the_timeout_and_the_call_then_runs_once`.

**What is left.** The bridge reads its store on its main thread. A disk that also hangs on reads, of a page that is not cached, still stops all answers.
