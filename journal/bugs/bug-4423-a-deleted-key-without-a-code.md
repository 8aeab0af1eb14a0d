# Bug 4423: a storefront buyer without a code or a passkey loses the account (open)

**Found by** a reader of the manual. It is what [bug 246](bug-246-a-browser-deletes-the-only-key.md) left.

**How it shows.** A buyer ignores the offer of a recovery code, and the browser deletes the site's data, as Safari does after a week. The next visit is a new buyer's. The money is play money, and the box office has `gatehouse restore`.

**Why it is open.** The browser then has only its cookies, which the shop's server sees too. Whatever opens the account from those lets the shop open it. So a fix needs either that trust, or a step by the buyer. None of these was built.

| Option | Why not |
|---|---|
| A cookie from the server, for which the shop moves the account to a new key | The shop could take any ticket, and the wallet would need a call for it |
| No purchase until the code is saved | It puts a step between a hold and its purchase, while the hold runs out, and a buyer can claim to have saved it |
| Download the code unasked | It leaves the secret on a shared computer, and phones ask first |

**Test.** "open bug: a buyer who has taken no code loses the account when the browser deletes the site's data".
