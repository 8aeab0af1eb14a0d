# Bug 4420: a ticket's return was dropped in an outage

**Found by** a reader of [bug 4018](bug-4018-an-order-was-dropped-in-an-outage.md)'s fix.

**How it showed.** A page without a pass said "Returning the ticket…". It gave up after 60 s, and a reload dropped the request without a word.

**Cause.** Only orders had a note that outlasts the wait for a pass and a nonce.

**Fix.** A return has such a note too (`unsent-request.ts`). The cell refunds a ticket once, so any tab may send it.

**Test.** "so does the return of a ticket", in `outages.test.ts`.

**Cost.** One write and one removal in `localStorage` for each return.
