# Bug 872: `forget` missed a second key

**Found by** the tester of the box office. A buyer changed cards, and later tried the new card on a laptop, which was refused. After `forget`, the keyring still opened her name, address and card from a node's log.

**Cause.** The office sealed the details before the cell had said whose they were, so it had to guess the person, and named the key by the card. A refused call is in the log all the same. A join that was refused as `Closed` also left a key that no command reached.

**Fix.** A join has two calls. `enrol` carries no details and replies with the buyer's number. Only then are the details sealed, under that buyer's one key, and sent by `set_details`. So a refused join seals nothing. An account whose second call never came cannot order, and is told to give its card again. The key's name includes the event's first network and its cell, since one folder may serve a rehearsal and a real event of one id.

For deployed events, `forget` also destroys each key that is named by any of the buyer's cards. It finds those with `tess sealing list`, because the store no longer has the plain hashes ([bug 873](bug-873-guessable-cards.md)).

**Not chosen:** reading the card's owner first, and sealing as before. Two joins at once, or a sale that closes in between, would still leave a stray key.

**Test.** "forgetting a buyer leaves no key, whichever cards and devices the buyer has tried", `details_come_only_from_the_office_for_the_present_holder_and_an_order_needs_them`, and `earlier-event.test.ts`.

**Cost.** A join takes two calls in place of a read and a call. Keys that earlier releases made for people who never got an account remain until the organiser destroys them.
