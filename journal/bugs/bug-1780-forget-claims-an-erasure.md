# Bug 1780: `forget` said "Erased" in a folder that never had the key

**Found by** the tester of the fixes to the box office and the bridge.

**How it showed.** `serve` ran from a copy of the organiser's folder. `forget` in the first said "Erased", and the server still opened the details.

**Cause.** The fix of 1523 marks a missing key as erased, and counted that as an erasure.

**Fix.** The marker stays. `forget` says "Erased" only if it removed a key and none of the buyer's was missing. Otherwise it sends the user to the server's folder, as `report` now does too. `tess sealing destroy --id` had the same mistake, and now says whether the key was there.

**Test.** "`forget` claims no erasure in a folder that lacks the key", in `forget.test.ts`. Two tests there now share a helper with it.

**Cost, and what else was considered.** No cost. Refusing would bring back 1523, since a folder cannot tell a lost key from one that is elsewhere. Nor can it know of a copy of a key that it has, so the guide says to run `forget` in every copy.
