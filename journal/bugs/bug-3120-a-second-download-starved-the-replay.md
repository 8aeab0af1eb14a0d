# Bug 3120: a wiped node of a cold subnet never served

**Found by** the new scenario `thin-links --scenario cold --shrinkage 32`: four nodes with 0.8 GB each, 7,500 calls a second and 300 Mbit/s, on a busy machine.

**How it showed.** The first snapshot took 37 s. The second had not come 70 s later, when the run ended. Meanwhile the node replayed 2,300 to 3,700 messages a second, and the subnet ran 8,000 to 12,000. Single blocks took over a second.

**Cause.** We found this by reading, and counted it in a test. To find what it already has, a download opened nine levels of its own trie under each outline. With pages of several buckets, that read every page of the store, changed or not,
one after another, on the thread that executes. So the download was slow, and the replay that would have overtaken it had a third of its thread.

**Fix.** There are two parts.

- The download reads only those of its cold pages whose hashes the outline lacks, and that the outline goes into. It asks for a level's pages together. It fetches the same bytes.
- Rule `snapshot.gains` gives up a further download once it can neither halve the gap nor beat the replay.

**Afterwards** the same drill ran once, at load averages of 150 to 460 on 32 cores, and its subnet answered a third of the calls. The second download was given up after 30 s, and the node served 145 s after its wipe, while the subnet was still working off its backlog.
The limit is 41 s. **It has not been run on a quiet machine,** so the aim of 1.6 times a bare copy is not shown, and we do not know why that second download was still slow. Its sources read each wanted bucket by itself, which is the next thing to batch.

## When to fetch again

The plan was to fetch again only while the last round halved the gap. In the simulator, timers keep execution full and write 2.5 MB a second. Each entry is one run: when the node served, and how many MB it fetched.

| Links, Mbit/s; absence | 16; 5 s | 24; 10 s | 30; 10 s | 30; 40 s |
|---|---|---|---|---|
| Before | 59 s; 39 | 42 s; 95 | 22 s; 53 | 85 s; 280 |
| Stop once a round has not halved the gap | 29 s; 8 | 64 s; 14 | 55 s; 13 | not in 120 s; 91 |
| **Give up a round that is slower than half the gap and than the replay** | 42 s; 16 | 42 s; 95 | 22 s; 53 | not run |

**The plan (commit 00412af9) was worse in three cases of four.** Halving is the right test only for a replay that is twice as fast as its subnet. A full subnet leaves a replay an eighth, and then a round that gains a third is the better way.
It also judged a round only when that had ended, and the round that does the harm never ends. Where blocks are cheap, neither rule changed anything, because the replay wins its race at once.

With 24 Mbit/s, an absence of 25 s and four timers, the chosen rule took 136 s for 143, and half the bytes. With those timers at full cost no rule served within 150 s ([bug 620](bug-620-snapshots-that-gain-no-ground.md)).

The rule leaves a node's first download alone. Its blocks may be only with its peers, who free them once the lease has ended.

**Tests.** `a_download_reads_only_the_clients_pages_that_differ_and_fetches_no_more_for_that`, and `a_further_download_that_is_slower_than_the_replay_is_given_up_and_not_begun_again`.
