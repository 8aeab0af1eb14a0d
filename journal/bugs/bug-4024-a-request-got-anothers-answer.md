# Bug 4024: the bridge gave one request another's answer

**Found by** a tester. Bob's request had Ann's `Idempotency-Key`, her sealing key could not be read, and it got her 200.

**Cause.** A sealed hash that did not open matched any value. That was meant for erased keys, and took errors and missing keys too.

**Fix.** The comparison can fail, which gives 502. An erased key matches only a field that names a person who has been erased. Another bridge's request that cannot be compared counts as the same, so it is not run.

**Test.** `a_request_gets_no_others_answer_when_the_key_to_its_sealed_field_cannot_be_read`.

**Cost.** A true repeat gets 502 while the key is unreadable, or if it was destroyed by its id. Two erased persons cannot be told apart, since the store must keep nothing of them.

## Erased persons

Two erased persons could not be told apart, so the bridge guessed that they were one. It now answers 502 whenever the key is erased, and sends nothing. That deletes a rule, and `Keyring::has_erased`. The same test shows it.

**Cost.** A true repeat gets 502, and not its first answer, once its person has been erased.
