# Bug 194: the Rust client's `OutcomeLog` skipped pruned outcomes in silence

**How it showed.** A tester of the clients read a log 110 s late. It gave no error and never returned a call that had run, and `read_below` said that all below a later height had been returned.

**Cause.** A proof shows a pruned height just as it shows one that had no outcomes.

**Fix.** A subnet's certified state already said how far it has pruned. That field is now public ([api.md](../../docs/reference/api.md), key `05 00`), and no byte of the state has changed. The log reads it after its first page, and after any page
that is 45 s or more of block time beyond what it has read. If an unread height is below it, `next` fails with `OutcomesPruned` and the log stays where it is. Time alone never makes it fail, so a long gap on an idle subnet is no error.
`next_with_gap` goes on, and returns the gap. The driver uses that and warns, since stopping would lose the later outcomes too.

**Tests.** `a_log_whose_unread_outcomes_were_pruned_says_so_and_does_not_move_on`, seen to fail without the check, and its control `a_log_that_has_missed_nothing_goes_on_however_late_it_is`.
`an_outcome_lasts_its_lifetime_however_long_the_subnet_stands_still` pins the field's place. The tester's late reader now gets the error.

**Cost.** One more read at the start, and for each page while a reader is 45 s behind. The error can be needless: the pruning may have come between the two reads, or have taken only heights beyond the end of a bounded log.

**Independent attack.** Twelve readers that were up to 100 s late, beside 17,552 calls, missed nothing in silence.
