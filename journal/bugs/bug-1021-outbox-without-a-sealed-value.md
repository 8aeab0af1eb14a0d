# Bug 1021: an outbox with an optional sealed field waited for a keyring that nobody needed

**Found by** the tester of the clients. No customer had given the optional address, so there was no keyring, and no charge was posted.

**Cause.** The guard asked whether the type had a sealed field.

**Fix.** It asks about each sealed value's own key. See [the design](../states-of-a-sealing-key.md).

**Test:** `bridge::outboxes::an_entry_that_has_no_sealed_value_needs_no_keyring`.

**Cost.** Nothing.
