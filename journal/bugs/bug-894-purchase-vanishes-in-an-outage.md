# Bug 894: a purchase in the demo's storefront vanished in an outage

**Found by** the tester of the box office.

**How it showed.** A returning buyer pressed Buy while all nodes were down, and left. There was then no ticket and no receipt.

**Cause.** A visit's first call to a cell waits for its nonce, and is stored only once it is signed.

**Fix.** The page notes each order until it has an answer. A later page that finds a note without a call shows a receipt, which says that it may never have been sent. The notice of an outage says that the page must stay open.

**Test.** "a purchase that the page was closed on before it could be signed leaves a receipt", in Chromium.

**Cost, and what else was considered.** The order is not placed again, since the tab that noted it may still be open, and would pay too. Reading nonces early does not help a shared key. A browser that crashes within seconds may lose the note.
