# Bug 797: wide execution passed the quota of storage

**Who found it.** The tester of cells.

**How it showed.** At width 8, 800 cells each sent 64 calls that failed. Their tenant then stored far more than its quota and the one line for each cell that the rules allow.

**Cause.** A failure for which the caller has no handler is logged without running anything, so it never came to the check of the grant, which follows a handler. Each group then filled all that was left of the quota.

**Fix (rule `groups.serial`).** A group leaves a failed answer to the block, unless the longest line fits its grant. The other lines that a group can write follow a handler, and were counted already.

**Test.** `groups_that_log_failures_at_once_do_not_each_fill_the_quota`. Without the fix it passes the quota by 39,792 bytes, where 11,520 are allowed. Each cell calls a method that it lacks, as the tester's did.
Our first test, `failures_that_groups_log_pass_the_quota_by_at_most_a_line_for_each_cell`, passes either way. All its calls go to one cell that panics, and we think that this cell's own lines soon spend its group's grant, so that the rest runs serially.

**Cost.** Near the quota, such answers run serially. Results change, so this is part of protocol version 14.
