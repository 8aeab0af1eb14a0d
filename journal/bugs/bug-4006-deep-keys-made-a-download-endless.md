# Bug 4006: a tenant's keys made `tess backup` and `tess restore` fill the disk

**Found by** a tester, who stored 160 MiB under keys that form a comb: a long spine, with a chain of 496 rows for each tooth.

**How it showed.** Each refresh of the backup succeeded while the comb grew. A restore of that backup, and a new backup, then wrote about 60 MiB a second without end.

**Cause.** A download started again once it had fetched four times the size of its largest partial trie. It compared bytes that it had counted with a size that it only estimated.
A twig's size has five significant bits, and is the rounded sum of the rounded sizes below it. In a comb each tooth is a twig on top of the last, and once a tooth adds under a 32nd, the sum stops growing. A store of 190 MiB said 16.
Every try then ended alike. A backup also cleaned nothing until its download had ended.

**Fix.** There are three parts.

- Only bytes that were fetched for roots which the download has left count towards a restart. So a download whose root stays the same ends, whatever the estimate says. A restore and `tess verify` are always such downloads.
- Past the 15 levels that a place counts, a size is rounded up or down by a hash of the twig's address. That is right on average, as a Morris counter is, so a download whose target moves, the cleaner and the choice of page size see about the true size too.
- A backup cleans after each restart, and fails at the third, since its source then changes as fast as it can fetch.

| Option | Why not |
|---|---|
| The first part alone | A backup of a busy comb changes its root every few seconds, and would still start again for ever |
| Always round up | It adds up to a 16th at each twig, so 600 teeth overflow the field |
| A wider size | A place has no spare bit, so it needs a new format |
| Measure the partial trie by a survey | It reads every twig on the thread that executes, and cannot measure the old format either |
| Round by chance at every level | It doubles the worst error of ordinary stores, from 3% to 6%, which the cleaner's thresholds were not chosen for |

**Tests.** `a_download_of_deep_keys_ends_whether_or_not_its_target_moves` and `a_store_knows_its_size_however_deep_its_keys_lie`. Before the fix, the second gave 4.2 MB for 19.5.

**Cost.** None for ordinary stores, whose bytes stay the same. By calculation a comb's estimate has a standard deviation of about 15%. A download may take one more state's worth of disk before it starts again.
A store that version 17 wrote keeps its low estimate for a comb until those twigs are written again.
