# Bug 856: a paused `tess call` hung the next one of its key

**Found by** a tester who checked earlier reports.

**How it showed.** One run was stopped, as by Ctrl-Z. The next, with `--timeout 2`, still waited in silence after 30 s.

**Cause.** The wait for the key's lock had no limit.

**Fix.** A run fails, before it signs anything, if one holder keeps the lock for `--timeout`. Each holder sets the file's time, so a long queue that moves is still waited for.

**Test.** `a_run_waits_for_a_paused_one_only_until_its_timeout`.

**Cost, and what else was considered.** A run behind a long import or deployment by the same key now needs a longer `--timeout`. One deadline for the whole wait was rejected, since many quick runs at once would then fail.
