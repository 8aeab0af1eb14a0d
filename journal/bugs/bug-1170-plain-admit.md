# Bug 1170: a plain `admit` no longer worked on any subnet but 0

**Found by** the full tests, in which twelve of the simulator's stories could not set up their tenants. The outside check of the promises admits its tenants in the same way.

**Cause.** The fix of [bug 1120](bug-1120-any-key-as-a-tenant.md) made the caller bring a proof first. That broke a documented method of `/v1` for every program but our own.

| Option | |
|---|---|
| Keep the break, with an upgrade step | Every program that admits tenants would have to learn reservations and proofs |
| Exempt a sole governor | That is the default setting, so it would bring the bug back for most networks |
| **The manager fetches the rows itself** | Chosen. Streams are certified as proofs are, and the same checks follow |

**Fix.** A manager that lacks an introduction asks subnet 0, which reserves the number if it is free. If it is reserved for a third subnet, subnet 0 passes the question on. Asking that subnet directly could overtake the answer that gives it the tenant.
Orders, and tenants whose families pass 16 KiB, still need `introduce`, which `tess` and the Rust client send.

**Test.** `a_plain_admit_on_every_subnet_at_once_gives_all_one_owner`. Bug 1120's test now waits for each `admit` to end. The simulator's `move_in` gave one tenant another owner on each subnet, which is that bug, and now gives it one.

**Cost.** Such an `admit` takes two or four trips between subnets, and waits while subnet 0 is down.
