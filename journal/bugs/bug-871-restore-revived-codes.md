# Bug 871: a restore revived old ticket codes

**Found by** the tester of the box office. An account went to a borrowed phone, which voided a copied code, and was later restored to the first phone. The copy admitted again, and the buyer got `Used`.

**Cause.** A code depended only on the device's key, the order and the ticket, and the gate asked only whether that key held the account now. A key that opened a second account also made the same secrets for it.

**Fix.** The cell records in `held_since` when each key got its account. That time goes into the secret, and the gate hashes the secret together with the present time. So a hash from an earlier holding never matches, even if a call that was signed then runs only now. A page shows a code only if its hash is the stored one, and asks for new codes otherwise. A holder without an entry keeps the earlier formula, so printed tickets outlast the upgrade.

| Option | Why not |
|---|---|
| Clear `coded_by` in each order at a hand-over | The device would make the same secrets again, and it rewrites up to 50 orders. |
| Count hand-overs in `Account` | It needs a conversion of every account, and the buyer's number as well. A count also repeats after the network is restored from a backup. |
| Never give an account to a past holder | Deployed events do not know their past holders. |

**Test.** `old_codes_stay_void_when_the_account_returns_to_the_key_that_made_them`, and in Chromium "a device that gets its account back shows new codes, and the old ones stay void". `earlier-event.test.ts` admits a code from before the upgrade.

**Cost.** One more row for each account. Codes that an earlier restore has already revived stay good until that account next changes hands.
