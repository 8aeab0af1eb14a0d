# Bug 4824: a second server gave a buyer a second sealing key

**Found by** a tester of bug 4005's fix. No release had it.

**How it showed.** Ann joined at one server, changed her device, and gave her card at another. That sealed it under a new key, which the cell takes for an erasure, so her three declines were forgotten. If her old device then opened Bob's account, `forget` of Bob destroyed the key of her open charge.

**Cause.** A server reads an account's details to find its key, unless the account is new. It judged that by its own count of the accounts, which misses those that other servers have opened.

**Fix.** The cell's reply to `enrol` says whether that call opened the account. The server keeps no count. It refuses a cell from before this reply until `gatehouse deploy` has upgraded it.

| Option | Why not |
|---|---|
| Always read the details | It would double the cost of a join |
| Read the count afresh for each batch | It adds a round trip to every join, and a call that waits can still be overtaken |

**Test.** "a buyer keeps one sealing key on a new device, whichever server takes the card", which fails without the fix.

**Cost.** One byte in each reply.
