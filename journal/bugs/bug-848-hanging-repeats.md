# Bug 848: repeats that hung held up a new charge

**Found by** the tester who tried other systems' public bug reports. A webhook hung on the repeats of 100 entries, and a new one had not been posted 100 s later.

**Cause.** First posts and repeats shared one queue for 32 places.

**Fix.** Repeats take at most three quarters of the places. Entries that are there at a start count as repeats, or a restart would bring the bug back.

**Test:** `bridge::outboxes::repeats_that_hang_leave_a_place_for_a_first_post`.

**Cost.** A backlog after an outage or a restart drains through 24 places in place of 32.
