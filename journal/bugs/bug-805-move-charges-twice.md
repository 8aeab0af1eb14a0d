# Bug 805: a move charged cards twice

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** A bridge was stopped while the provider was answering, and the tenant moved. The new bridge posted the open entry under another `Idempotency-Key`.

**Cause.** The key was a hash of the present network's id, the cell, the outbox's name and the entry's id.

**Fix.** An import records the tenant's lineage on each subnet, and the key has its first network. A tenant without a lineage has the present one, so every key of version 13 stays. See [the decision on identity](../moves-identity.md).

**Test.** `an_open_entry_keeps_its_key_through_two_moves_and_whatever_generation_the_settings_name`, which computes the key as version 13 did. The seeded `a_busy_bank_moves_twice_while_its_tools_are_killed_and_each_payment_and_charge_happens_once` fails on version 13's program with "something happened twice".

**Cost.** One read for each outbox when a bridge starts, one row for each subnet, and format 2 of the export file.

**A wrong guess.** The seeded test first allowed only 200 and 502 as a repeat's status. Its first run met a 422: a call that was queued when the suspension came fails, with a certified verdict. The test now also checks that such a call had no effect.

## A file of version 13

Its `tess export` does not know the lineage, and the old network may be gone, so only the owner can say whether the tenant had moved. `tess import` now refuses such a file without `--origin`, and prints the value for a first move.
A warning was not enough, since the bridge posts as soon as the tenant opens. The test is `an_export_that_version_13_wrote_gets_the_origin_that_its_owner_names`.
