# Bug 4059: a refund that was paid stayed open until `serve` was restarted

**Found by** a tester, with a provider that paid and answered 202.

**Cause and fix.** As for [bug 4016](bug-4016-a-refund-in-the-ledger-was-paid-again.md): each repeat now follows a new reading of the ledger.

**Tests.** "a refund that the ledger gets while its posts are answered 202 ends", and the same for 409, 422 and 503.
