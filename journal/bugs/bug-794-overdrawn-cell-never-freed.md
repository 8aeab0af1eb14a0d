# Bug 794: deleting an overdrawn cell freed nothing

**Who found it.** The tester of cells, on real processes.

**How it showed.** Answers had filled a cell to 5.5 MiB of 4, so the rest were held. After its deletion the tenant could deploy nothing for about 14 hours.

**Cause.** The purge waited for the answers, and the answers for storage.

**Fix.** A deleted cell's answers may pass the overdraft, [up to a limit](../managers-turns.md) that is fixed when it is deleted.

**Tests.** `deleting_a_cell_whose_answers_have_spent_the_overdraft_frees_its_storage`.

**Cost.** While such a cell drains, its tenant may store 8 MiB more, and 17 KiB for each call that it had in flight.

**What is left.** Answers that store over 17 KiB each, on average, can reach that limit. They then go on at the slow pace of `quota.release`, as before.
