# Bug 3063: a corrected clock cost a buyer the turn

**Found by** a tester of real deployments.

**How it showed.** A phone's clock was an hour fast and was put right. The first buyer in the queue was told "in 59 min" until a reload.

**Cause.** The page added a fixed offset to the date. Passes, passkeys' approvals and the order of cards used that time too, and so did the auction house's page.

**Fix.** `client.timeMs` counts on the monotonic clock from the trusted time and from every certificate, and takes the latest. The date plays no part. Sleep can only put it behind, and the next proof ends that.

| Other option, none built | Why not |
|---|---|
| The monotonic clock alone | It stops while a phone sleeps, which is how most buyers wait |
| Notice the step, and ask the shop again | Phones that wake for the draw would all ask at once, and a buyer would lose the turn while the shop is away |

**Test.** "a corrected date or a sleep does not hold back a buyer's turn".
