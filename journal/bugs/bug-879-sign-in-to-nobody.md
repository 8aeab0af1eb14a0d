# Bug 879: a sign-in gave the account to nobody

**Found by** the tester of the box office. The nodes stalled for 2 s, and the buyer reloaded at "Signing in…". The old device was signed out, and the new one had no account.

**Cause.** The new key was saved only after the answer. The demo's storefront had the same order.

**Fix.** Both pages save the key, beside the one in use, before they send the approval. The box office's page watches its seven newest keys, and changes to one that holds an account if the present one holds none. The storefront, where a browser may have several accounts, offers it among the others. It no longer spends an invitation on those others, which would have opened a new account for the waiting key.

**Not chosen:** signing in with the key that the device has. That key may have been revoked because someone copied it.

**Test.** "a sign-in that goes through only after a reload opens the account", and the storefront's "a sign-in whose answer a reload cuts off leaves the account's key in the browser".

**Cost.** A sign-in that is refused leaves an unused key in the browser.
