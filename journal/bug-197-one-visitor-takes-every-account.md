# Bug 197: one visitor can take all of the demo shop's accounts (open)

**How it showed.** A tester of the clients posted fresh keys to the open shop's `/enrol`. 28 accounts held every seat of a section within a second, and in 8 s all 10,000 were gone. Every later visitor was turned away until the shop was closed.

**Cause.** The demo's web server gives an account, money and a pass to any key. Passes keep out strangers ([bug 46](bug-46-strangers-hold-seats.md)) only if they are hard to get, and the server knows nothing of a visitor by which to refuse one.

**Why it is open.** These fixes were worked through, and none was built.

- *A limit for each address.* The server listens on loopback only, so all visitors have one address, as they do behind a proxy. To protect a section the limit must be under 28, and the shop would then serve 27 people in all. A local attacker can also choose among the 16 million addresses of 127/8.
- *A limit on the rate, or a proof of work.* Whatever a visitor can afford once, an attacker can afford 28 times. A shared rate also lets the attacker keep everybody else waiting.
- *Taking idle accounts back.* An account may own tickets, or be given one at any time ([bug 151](bug-151-enrolled-twice.md)), so that would trade this stall for lost data. It frees no seat either.

A fix needs something scarce, such as a login or a payment, which the demo does not have. A real shop must ask for one before it issues a pass. The nodes, the gateways and the on-sale's driver do not use this server.

**Test.** "expected to fail: one visitor cannot get enough accounts to hold a whole section".

**A real event does not have it.** [The box office](box-office.md) gives one account to each verified card, has no unpaid holds, and allows an account three sign-ins, and so three new keys, in the hour that a pass lasts.
Its test is "one visitor with one card gets one account and one pass, and cannot take a section". The demo keeps the on-sale's rules and play money, and so keeps the bug.
