# Bug 1650: `gatehouse report` left names blank when their keys were missing

**Found by** the tester of the clients and connectors, by reading.

**How it showed.** With an old copy of the keyring, it exited with 0 as if those buyers had been erased.

**Cause.** A read shows a field alike whether its key is missing or erased.

**Fix.** The report looks for each such key's marker, and refuses if it has none.

**Test.** That of bug 1523.

**Cost, and what else was considered.** The box office knows the names of the keyring's files. Having reads tell the two apart would put an error on every field that a stranger reads.
