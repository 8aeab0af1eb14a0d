# Bug 197: one visitor can take all of the demo shop's accounts

**How it showed.** A tester of the clients posted fresh keys to the open shop's `/enrol`. 28 accounts held every seat of a section within a second, and in 8 s all 10,000 were gone. Every later visitor was turned away until the shop was closed.

**Cause.** The demo's web server gives an account, money and a pass to any key. Passes keep out strangers ([bug 46](bug-46-strangers-hold-seats.md)) only if they are hard to get, and the server knows nothing of a visitor by which to refuse one.

**What would not fix it.** These were worked through, and none was built.

- *A limit for each address.* The server listens on loopback only, so all visitors have one address, as they do behind a proxy. To protect a section the limit must be under 28, and the shop would then serve 27 people in all. A local attacker can also choose among the 16 million addresses of 127/8.
- *A limit on the rate, or a proof of work.* Whatever a visitor can afford once, an attacker can afford 28 times. A shared rate also lets the attacker keep everybody else waiting.
- *Taking idle accounts back.* An account may own tickets, or be given one at any time ([bug 151](bug-151-enrolled-twice.md)), so that would trade this stall for lost data. It frees no seat either.
- *Making [the box office](../box-office.md) the demo's shop.* It gives one account to each verified card, so a real event never had the bug. But a demo has only the mock provider, which verifies any number, so 28 numbers would be 28 accounts.
  The demo would also no longer show a purchase across subnets, since an event is one cell, and the browser tests of lying gateways and lost calls are written against the storefront.

**Fix.** Something must be scarce, and the demo has one such thing: the person at its terminal. A new key needs an invitation, which is 64 random bits in the link that the shop prints. One opens 8 accounts, which can hold 64 of a section's 224 seats,
and `invite` prints another. A key that has an account needs none, so recovery codes and passkeys work from the bare address.

**Tests.** "one visitor cannot get enough accounts to hold a whole section", and for a real event "one visitor with one card gets one account and one pass, and cannot take a section".
