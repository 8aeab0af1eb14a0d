# Bug 4080: a restart after a rush took too long, and too much memory (partly open)

**How it showed.** A tester restarted four nodes after 86 s at 95,000 calls a second. They served after 9 s. With a budget of 128 MiB, one that had taken 840 MiB then took 1,980.

**The cause.** Before it listens, a node indexes every outcome of the last 90 s. It gathered those 8 million in a list of 48 bytes each, and inserted them one by one into tables that grew meanwhile.

**The fix so far.** The state worker builds the index as it reads. It sorts the entries out by table, in 16 bytes each, and makes each table once, at its final size. By calculation that takes 130 to 260 MB beside the index, where the list took 400 to 800.
After a snapshot, the replica's thread no longer does that work.

**The test** is `an_index_that_is_made_at_once_has_each_calls_newest_place`, which checks only its contents. **The tester's script needs 16 free cores, and has not been run since.**

**What is left.** A node still reads and checks every outcome before it listens, on one thread, which is about 600 MB here. Filling the index while it serves would end that, but a repeated call would meanwhile be told that its nonce is used, and not its outcome.

**The test of what is left** is `a_node_reads_no_more_before_it_listens_after_a_rush_than_later`.
