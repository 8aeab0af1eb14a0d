# Bug 246: a browser could delete a buyer's only key

**How it showed.** By reading, since Safari was not run. It deletes a site's IndexedDB and `localStorage` after seven days of use without a visit, and grants `persist()` only by heuristics. A buyer who came back for
the festival would have lost the tickets and the balance.

**Fix.** The storefront offers a recovery code as soon as the account has a ticket, until the buyer says that it is saved. The code is the secret key and a checksum ([the format](../../gatehouse/README.md#recovery-codes)).

| Option | Why not |
|---|---|
| A short seed, from which the key is derived | Half the length, but existing buyers' keys have no seed. |
| A list of 24 words | About 150 characters in one language, and a checksum of only 8 bits. |
| A passkey, or a second key for the account | The wallet would need several keys for an account. |
| The shop keeps the key | It could then give any ticket away. |

None of these was built. Three things had to follow from the code:

- **Restoring drops no key.** Asking whether the old account is empty would not do, since a gift or a purchase may be on its way. The browser's keys are one item, changed in one transaction, and the page can switch between them.
- **Two browsers share nonces.** A client read each cell's nonce once in a visit, so a call after the other browser's ended as unknown. Signing it anew is unsafe, since a used nonce does not tell which call used it. Watching the nonce would give
  each buyer a feed of its own at the gateway. So once a code has been shown or entered, each order reads its nonce first. A first purchase comes before that, and costs nothing more. If both browsers sign for one cell at the same moment, one order still ends as unknown.
- **A new browser enrols a new key before anything else,** which a full shop refuses. So the page that says so takes a code too.

**Cost.** Whoever has the code has the account, and it cannot be revoked.

**Tests.** `gatehouse/storefront/tests/recovery.test.ts`, in Chromium.
