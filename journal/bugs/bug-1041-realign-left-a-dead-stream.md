# Bug 1041: `tess realign` said "lined up already" of a stream that had stopped for good

**How it showed.** The tester of epochs did as in [bug 1040](bug-1040-realign-freed-undelivered-slices.md), with more slices waiting on the disk than the other history had sent.

**Cause.** More slices seemed delivered than the peer had taken. `realign` took that for a false head, and did nothing.

**Fix.** That of bug 1040. Slices can now also move to lower numbers, since every head is proven.

**Test.** `restores::a_subnet_that_goes_back_to_a_disk_of_another_history_delivers_all_that_the_peer_lacks`, in execution.

**Cost.** No more than that of bug 1040.
