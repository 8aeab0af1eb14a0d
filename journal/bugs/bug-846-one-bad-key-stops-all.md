# Bug 846: one damaged key file stopped all later charges

**Found by** the tester of moves and the bridge. One buyer's file was cut short, and every later order stayed pending.

**Cause.** The scan decoded and opened entries, and an error ended it.

**Fix.** The scan looks at no value. Each entry is decoded and opened in its own attempt.

**Test:** `bridge::outboxes::an_entry_whose_key_is_missing_or_damaged_waits_alone_until_the_key_is_restored_or_given_up`.

**Cost.** Nothing.
