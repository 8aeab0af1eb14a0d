# Bug 4381: `tess up` failed straight after it had been killed

**Found by** a test, which was then changed to stop the network gently. A reviewer saw it again in 2 of 25 starts.

**How it showed.** The second `tess up` said that a port was in use.

**Cause.** The killed launcher's nodes keep their ports until the system has freed their memory.

**Fix.** It waits for a port for up to 5 s.

**Test.** `a_local_network_listens_where_it_is_told_and_is_resumed_only_there` starts straight after a kill again, and also beside a port that stays in use for a second.

**Cost.** `tess up` takes 5 s longer to say that the network is running already.
