# Bug 2000: Pay bought a closed tab's basket

**Found by** the tester of the clients.

**How it showed.** One tab tapped Pay for four places with no signal, and was closed. In the other, "Pay £45.99" charged £183.96, and its own order was refused as `Repeated`.

**Cause.** Tabs share a key and its stored calls, and a call is sent behind all earlier ones. A page looked at the store only when it opened. Bug 1524 had fixed that for gates alone. Bugs 2001 and 2002 are of the same class.
No page could have done it well: the client listed stored calls only by sending them, and did not say which were the page's own.

**Fix.** The client has `stored()`, `onStored` and `discard`. From the first two, a session knows exactly which calls nobody on its page waits for. Every button of the buyer's page goes through one function. If there are such calls, that finishes
them in sight, in place of the button's work. Pay first discards a left order, so its own takes that nonce. If the left one ran after all, or its tab still sends it, the two have one order number or one nonce, and only one is placed.

The demo's storefront sent a closed tab's purchase with no receipt. It now takes up stored calls before each order. Its orders do not exclude each other, so it discards none.

| Other option, none built | Why not |
|---|---|
| Show the left order, and send it | The tap on £45.99 would still be what charges £183.96 |
| Take up calls on the `storage` event | It misses a frozen tab, so the check at the button is needed anyway |
| Each tab stores its own calls | A tab that is opened again would never tell of its order |
| One tab at a time | A paused tab would shut the buyer out |

**Tests.** "Pay buys its own basket, and not one that a closed tab has left", the storefront's "a purchase that a closed tab has left gets a receipt in the tab that sends it", and the client's "a discarded call is not sent again, and its nonce is not taken if it has been used".

**Cost.** One read of the nonce after a discard, and a second tap after another tab's call. A left order is still placed by a reload or by any other button, since the buyer did ask for it.
