# What version 9 made, against version 13

**A record** of a trial of version 9's networks, clients and cells on version 13, and not a decision.

**The question.** Does a network that 34bf4dbb founded upgrade with everything in it, and do that commit's clients and cells still work?
`testing/old-data` opens its stored data in every test run, but nothing there runs its clients. So we built 34bf4dbb, and tried each against running nodes of 78e0af22.

| From 34bf4dbb | What we did | Result |
|---|---|---|
| A network of two subnets of four | Loaded its three example cells with 120 calls from 41 keys, and followed "Upgrading by hand" | All eight nodes served. The counter and the registry read the same as before, and the ballot kept its 40 entrants. Its timer, set before the upgrade, drew three winners after it. A subnet then renewed its shares |
| Its modules | Called those three, and deployed `archive`, `diary` and `house` with today's `tess` | All were taken. `section` and `wallet` were not tried |
| Its cells' sources | Built the three examples unchanged on today's SDK, and deployed each over its old cell | Each was refused with a `replaces!` line, and upgraded with it, as the changelog says |
| Its TypeScript client | Ran its own tests of real nodes, with modules of its SDK | All 53 of `network.test.ts` passed, and again with modules of today's SDK. In `upgrades.test.ts`, 24 of 26 stop at `tess deploy --force`, which is gone, so they say nothing about the client |
| Its `tess` | `call`, `read`, `deploy` and `status` | All worked, and a call through a gateway also did after the resharing |
| Its gateway | Left it running beside the new nodes | It served its own `tess`. It hangs up on today's, so the guide's order matters: gateways before clients |
| A Python client written from its `docs/api.md` | Ran it with its own launcher, twice | Neither run reached the load: see below |

**The Python runs failed in the launcher.** It deletes each node's data folder after `tess up`, and since version 10 such nodes wait for their peers, as the changelog says. We did not notice the hang for 25 minutes.
With the folders kept, the nodes served, but the launcher assumes that the operator's nonce is 0. The client decoded `NonceUsed` correctly, and sent the call again for ever.
[The outside check](promise-check.md) is the evidence for this client. Its launcher writes founding permits, and its wire code, proofs and cell differ from those of 34bf4dbb by one line, about a cancelled task.

**No product code had to change.** The changelog now says what users gain by each break.

**The operators' guide** was also followed on that day's programs, with nodes under an unprivileged user: a ceremony and three governors on version 12, an upgrade to 13 by an order, a replaced member, an added subnet, a backup and restore, and a vetoed recovery.
One step surprised us. A recovery's `submit` exits with 3 if some subnet lacks the tenant, though the others have taken it. The guide now says so.

**The simulator's profile,** taken the same day over 12 seeds, is flat: 11% hashing, 8% the kernel's zeroing of pages, 5% copying and about 6% allocation. No other function has 1.5%. We changed nothing.
