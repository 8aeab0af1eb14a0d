# Bug 4009: a proof from before an upgrade was read with the new types

**Found by** a tester. With `isCurrent`, a relayed proof of 45 pounds was shown as 45 pence, and not as stale.

**Cause.** The application's word was about the present module, but the client attached it to the first module that any proof showed.

**Fix.** `isCurrent` no longer vouches for a module, so a read fetches its module once. A relayed proof of other types is replaced by a read of the present state.

**Test.** "a proof from before an upgrade is not read with the new types", in `upgrades.test.ts`.

**Cost.** One fetch of the module for each client that uses `isCurrent`. `{ module }` is exact, and still costs none.

| Option | Why not |
|---|---|
| Vouch only by a fresh read | A fresh proof can be 2 s old, and so from before the upgrade |
| Vouch only by a proof that is newer than the `Cell` | An idle subnet's newest state is older, so it would mostly fetch anyway. And an upgrade just after the word was given would still be misread |
