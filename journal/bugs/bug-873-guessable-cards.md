# Bug 873: a card's number could be guessed from the public store

**Found by** the tester of the box office. With only the network file and a card's first six and last four digits, a reader found the whole number and its buyer in 6 s.

**Cause.** The store had an unkeyed hash of the provider's fingerprint, and the mock's fingerprint, from which adapters are written, is a plain hash of the number.

**Fix.** The stored fingerprint is an HMAC of that hash under the office's secret key. Because it is computed from the old hash, `gatehouse deploy` can convert a running event without the provider, 400 cards in each call of `rekey`. A keyed fingerprint begins with four bytes of `ff`, so the cell sees by one lookup whether plain ones are left, and lets nobody join until none is. Otherwise a card could open a second account meanwhile. A killed deploy is run again.

**Not chosen:** a conversion in the cell, which cannot hold a secret; and the provider's bearer secret as the key, which organisers rotate.

**Test.** "the public store has nothing that a guess at a card's number could be compared with", and `earlier-event.test.ts`, which starts from version 13's module.

**Cost.** A fingerprint has 96 bits in place of 128. A plain hash begins like a keyed one, and so stays, once in 2^32. Replacing a lost office key lets each card open one more account. Old hashes remain in backups, exports and anything that a reader has copied, and no fix can recall those.
