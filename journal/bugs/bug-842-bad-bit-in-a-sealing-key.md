# Bug 842: one bad bit in a sealing key declined a good card in silence

**Found by** the tester who tried other systems' public bug reports. The buyer counted as erased, and `forget` then said that there was no key.

**Cause.** A failed decryption was taken for an erasure.

**Fix.** Key files have a checksum. Those of version 13 cannot, so after any failed decryption the key must open a value that its own public half has sealed. Damage holds back the entry, stops `gatehouse report`, and does not stop `forget`. See [the design](../states-of-a-sealing-key.md).

**Test:** `keyring::tests::any_bad_bit_or_cut_in_a_key_is_an_error_and_the_key_can_still_be_destroyed`, the outbox's test of bug 836, and the box office's `forget.test.ts`.

**Cost.** A new format for new files. A bad bit in the person's name in a file of version 13 is not noticed.
