# Bug 4423: a storefront buyer without a code or a passkey lost the account

**Found by** a reader of the manual. It is what [bug 246](bug-246-a-browser-deletes-the-only-key.md) left.

**How it shows.** A buyer ignores the offer of a recovery code, and the browser deletes the site's data, as Safari does after a week. The next visit is a new buyer's. The money is play money, and the box office has `gatehouse restore`.

**Why it was open.** The browser then has only its cookies, which the shop's server sees too. Whatever opens the account from those lets the shop open it. So a fix needs either that trust, or a step by the buyer. None of these was built.

| Option | Why not |
|---|---|
| A cookie from the server, for which the shop moves the account to a new key | The shop could take any ticket, and the wallet would need a call for it |
| No purchase until the code is saved | It puts a step between a hold and its purchase, while the hold runs out, and a buyer can claim to have saved it |
| Download the code unasked | It leaves the secret on a shared computer, and phones ask first |

No server can set a cookie that it does not know, and Safari ends those that a script sets after the same week. So the shop could always play the wiped browser's part, and only a step by the buyer is left.

## The first purchase saves the code

Buying is such a step. The basket now says that the first purchase also saves the recovery code as a file, and the tap does both, the order first. That is asked for, and takes no time from the hold.

**Test.** "a buyer who has asked for no code gets the account back with the file that came with the first ticket". It clears cookies too. Only Chromium was run.

**Cost.** A file with a secret stays on the computer. The code has then left the page, so each later order reads its nonce first, which is one round trip.

## So does asking for one's number

A buyer who was only given tickets tapped nothing, and browsers allow no download without a tap. But a giver needs the receiver's number, and only the receiver's page can tell it. So the page shows the number only once the buyer has a way back: the code has left the page, or the key came by a passkey. Until then it has the button "Show my buyer number", which says that it saves the code too.

| Option | Why not |
|---|---|
| A gift waits until its receiver accepts it | It adds a state and a call to the wallet, whose gifts are part of the measured on-sale |
| A ticket is shown only after a tap | The storefront has no gates, so nobody need ever look. And the gift may come while the receiver is away, which is when the key is deleted |

**Test.** "a buyer who has only been given a ticket gets it back with the file that came with the buyer's number".

**Cost.** One tap before a first gift.

**What no page can prevent.** A buyer may decline or delete the file. A ticket that is given to a guessed or mistyped number, or to one that an earlier release showed, reaches someone who has only the offer of a code.
