# Bug 2002: two tabs left an account a passkey that no device had

**Found by** the tester of the clients.

**How it showed.** The network stalled at "Adding a passkey…", and the buyer tried another tab. The device replaced the first passkey. The cell took the first and refused the second, and every later change needed the first.

**Cause.** The page excluded only the passkeys that it showed. The demo's storefront excluded only those that it had read.

**Fix.** A passkey is on its way in three stages, and each has a guard.

| Stage | Guard |
|---|---|
| made, and not yet signed | `addingPasskey` holds a Web Lock, and another tab is told so. If the tab closes, that passkey never reaches the cell |
| in a stored call | the page finishes that call first (bug 2000) |
| in the cell, and not yet shown | the page reads the cell if it does not show the last passkey that this browser made. The storefront always reads |

**Tried first:** reading before every passkey. The device's prompt then waited for the network even for a first passkey, and the tester's script, which asks during a stall, never saw it.

**Tests.** "a second tab does not replace a passkey whose call is stored", "nor one whose call is not signed yet", and the storefront's "a second tab does not replace a passkey that a closed one has left on its way". The third stage has none.

**Cost.** A tab that is paused at its prompt keeps the others from adding a passkey until it is closed.
