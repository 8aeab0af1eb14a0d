# Bug 1029: an erased value could be found again from the bridge's store

**Found by** the tester of the clients. A date of birth was found at once, by hashing all dates.

**Cause.** The store kept a plain hash of the request before sealing, in a file that anyone could read.

**Fix.** The hash leaves sealed fields out. Each field's own hash is sealed under the person's key, and is compared while that key exists. Leaving the fields out altogether would take another address under the same key for a repeat. A MAC under the person's secret would refuse a true repeat after an erasure. The file now has mode 600.

**Test:** `bridge::calls::the_store_has_no_plain_hash_of_a_sealed_value_and_still_knows_a_repeat`.

**Cost.** A second sealing for each field of a keyed request. Hashes that version 13 stored stay until they expire, and their pages are used again.
