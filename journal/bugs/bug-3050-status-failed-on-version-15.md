# Bug 3050: `tess status` failed against version 15

**Symptom.** Against four healthy nodes of version 15, this release's `tess status` took 39 s, printed two errors, and exited with 1. Through a gateway it said that the subnet could not be read.

**Cause.** A pool's reads wait for [the time](../time-call.md), and an older server closes the connection at that request.

**Fix.** The status first reads the version of the last block, as the commands that change a network do. For an older one it trusts the machine's date, as that release did, and says so. It now takes 0.1 s.

**A wrong guess.** That seemed to be all. But with one of the four nodes down, the status said that *one* served. A pool that fails to reach a member looks for newcomers, and that began with a request for the time even if it had a trusted one. The request shared a message
with the questions for the nodes' statuses. That search now makes an ordinary read, which asks for the time only if the pool has none, and it asks every replica unless the answer is fresh.

**Left as it is.** Other reading commands fail against version 15, and their error asks whether the nodes have been upgraded. Commands that change a network refuse it with the right words, but those that visit every subnet first wait out their timeout.

**Test.** `the_status_shows_a_subnet_of_version_15_and_a_change_is_refused`, whose gateway plays the older release. The case of a dead node was tried only by hand, with version 15's own program.
