# Bug 1026: a good request was signed with the old types after an upgrade, and its key kept the 422

**Found by** the tester of the clients. Within 10 s of an upgrade that added an optional parameter, a request failed, as did its repeats for 24 hours.

**Cause.** The cached module was dropped only after the failure had been stored.

**Fix.** The certified failure `other_types` proves that the call has not run and never can. The bridge ends that call without its key, and encodes the request once more. Reading the cell's row before each keyed call was the other way, but it leaves a race, and costs two round trips.

**Test:** `bridge::calls::a_request_just_after_an_upgrade_is_encoded_for_the_new_module`.

**Cost.** Such a request has two signed calls, of which the first is proven not to have run.
