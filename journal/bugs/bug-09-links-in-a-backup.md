# Bug 9: a backup's keeper could have any file overwritten

**How it showed.** The keeper made the unused `state-manifest-N` a symbolic link to a node's `identity.json`. The next `tess backup` exited with 0,
and the identity, which cannot be made again, was gone. The draft of `owner.json`, and a hard link, did the same.

**Cause.** `DataFolder` opened its files by path, and followed whatever it found there.

**Fix.** A folder is opened once, and each file is then opened, listed, renamed and removed relative to that descriptor, without following links. So
it does not help to swap the folder while the command runs either. Only plain files are accepted. `backup` and `restore` refuse to write a file that has a second
name. `verify` and `restore` open the backup read-only, and create nothing in it.

The first version refused links in a node's own folder too, which broke the test that links a log to `/dev/full`. Only the node's user can write there, so those are followed again.

**Tests.** `repairs::the_keeper_of_a_backup_cannot_have_a_file_outside_it_overwritten` and `nor_can_the_keeper_use_a_hard_link_or_the_draft_of_the_marker`, both on real processes.

**Cost.** A backup that was copied with hard links cannot be refreshed,
which would have changed the copy too.

**Independent attack.** The folder itself could still be a link, if it was put there before the command began. That mattered for `restore`: see [bug 37](bug-37-operators-procedures.md). `backup` now
refuses such a folder too. By reading, a keeper who removes a hard link just after it has been opened passes the check for a second name. What stops that is Linux's `fs.protected_hardlinks`,
which is on by default under systemd, and lets nobody link a file that they cannot write.
