# Bug 1203: a second event from another folder stopped the first one's gates

**Found by** the tester of the box office's fixes. A rehearsal's folder has an issuer of passes of its own. Deploying a new event from it replaced the tenant's issuer, and exited with 0.

**Cause.** The fix of [bug 884](bug-884-deploy-from-an-older-copy.md) compared an existing event's key. For a new event it asked only whether an issuer's file existed.

**Fix.** A new event needs a folder that has the key of one of the tenant's events.

**Test.** "a second event is not deployed from a folder that has another issuer of passes".

**Cost.** None.
