# Bug 881: a card that was verified after Back was ignored

**Found by** the tester of the box office. A buyer joined, went Back, and verified another card. The page said nothing, and the first card was charged.

**Cause.** The page had already removed the stored contact, and without it returned in silence.

**Fix.** It says that the card was not taken, and what to do. Keeping the contact in the browser would take the card, but would leave a name and address that `forget` cannot reach.

**Test.** "a card that is verified after going back is said not to be taken".

**Cost.** None.
