# Bug 142: a refreshed backup never freed its old data

**How it showed.** A tester of the operator's tools found it. The backup of a state of 45 MB had 364 MB after 52 refreshes. All its slots for segments were taken by then, so everything went into one file.
The tester also read that offsets past 128 GiB in such a file would overflow unnoticed.

**Cause.** Each checkpoint chose the segments for the next one to empty, and that choice was kept only in memory. Saving a download's drafts forgot it as well. A backup writes one checkpoint in its life,
so it never cleaned. Nor did a node that was restarted before each second checkpoint, or that fetched a large snapshot before each.

**Fix.** Opening a checkpoint makes the choice again, leaving out the segments that hold only drafts, and only a saved version replaces it. A backup that has grown shrinks over its next refreshes.

A segment now ends at 64 GiB if a slot is free. A record whose offset or length does not fit its place fails the checkpoint before anything is written, so the last one stays.

**Tests.** In the state, `the_disk_levels_off_though_the_state_is_opened_anew_for_each_checkpoint`, `a_copy_that_is_refreshed_again_and_again_frees_its_old_data` and
`no_record_is_put_at_an_offset_that_a_place_cannot_name`. Each failed without its fix.

**Cost.** If a third of the files is garbage, opening them reads the branches on the way to 32 samples. The first checkpoint after a start or a download may have segments to empty, as any other may.

**Independent attack.** A second tester's backups of 100 MB took at most 150 MB after each of 151 rounds. But with 1,024 samples a cold start made 3,000 reads where it had made 60, which took 4 s at 1 ms each.
A start now takes 32 samples. `a_restart_makes_few_reads_however_much_garbage_there_is` fails without that.

In a third tester's rerun a cold start made about 215 reads before it listened. Backups were about 3% larger than with 1,024 samples.
