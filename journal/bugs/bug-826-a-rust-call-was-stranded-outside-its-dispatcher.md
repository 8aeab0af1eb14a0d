# Bug 826: the Rust client was stuck after an outage, and a failed call ran later

**Found by** the tester of the clients.

**How it showed.** A restored client called an added subnet while subnet 0 was down. It was told "Try again later". All later calls timed out, and after a restart all of them ran.

**Cause.** Only a dispatcher gave calls up. This one failed earlier, in the search for its subnet, so it kept its nonce and was never sent again. A call whose pool's runtime ended was stranded in the same way.

**Fix.** `learn_nonce` finds the subnet before anything is signed. Each call that is given to a pool has a guard (`call_ending.rs`), which turns any other error into `Unknown`, and gives the call up when it is dropped without an ending.

**Test.** Both tests in the client's `endings.rs`.

**Cost, and what else was considered.** One allocation and two clones for each call; not measured. A clause in `Job::fail` was the first idea, but it misses a job that is simply dropped.
