# Bug 4018: a page said "Placing your order…", and dropped it

**Found by** a tester in Chromium. A page without a pass gave up after 60 s, and a reload dropped the order without a word.

**Cause.** The client stores a call once it is signed. Signing waited for the pass and the nonce, which need the network.

**Fix.** Pay first stores the order with its salt in `localStorage`, or says that it could not and that nothing was charged. The page then tries for as long as it takes, and removes the note once the call is stored. A reload or another tab takes the note up. The cell places one order for each number, so two tabs cannot both succeed.

**Rejected.** Keeping the pass and signing at once: the nonce must still be read, and a first visit has no pass to keep.

**Tests.** The first of `outages.test.ts`, and `paused-nodes.test.ts`, which pauses the nodes at each step of a visit.

**Cost.** One write and one removal in `localStorage` for each order.

**The storefront** had such notes, but only said that the order might have been dropped, since its page might still be open. A page now holds a Web Lock for each note, and the next page places the order once it gets that lock. Without Web Locks it says what it did before. The test is "a purchase that could not be signed outlasts a reload, and happens once". An order whose note cannot be stored is refused, so a browser whose storage is full cannot buy. See also bugs [4420](bug-4420-a-return-was-dropped-in-an-outage.md) and [4421](bug-4421-a-left-top-up-could-run-twice.md).
