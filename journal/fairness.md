# A greedy neighbour

**Partly replaced:** each tenant's portion of ingress is now [one window for load](one-window.md), and the manager's rest is now [gas for compiling](loading-modules.md).

**The problem.** Gas was shared fairly ([scheduling](scheduling.md)), and so was each batch. We expected `greedy-tenant` to
find a weak spot or two. In its first run Gatehouse missed the second row under every attack. That run also had too few
cores, so it could not tell the causes apart; we found most of them by reading the code with its figures in hand, and mended
them together. Their separate effects were not measured. All runs are in [docs/drills.md](../testing/drills/README.md).

The lesson is that gas is spent last. By then a call has been checked, spread, logged and routed, and a message has been put in a
stream. Each of those is one queue for all tenants, and is fair only if it is short.

## The pool was a long queue

Admission took turns between tenants, but a node sealed up to 768 KiB ahead: 10 MB for the subnet, or five full blocks, run
in order. Beside a flood of large calls, with no fault at all, the median hold took 963 ms. And a maker began with node 0, so
when batches of 256 KiB filled a block after eight, the last five nodes went without.

Now batches are half the size, the oldest goes first, and a node that is two blocks ahead seals only a small batch each round
(rule A6). A pool for each tenant would do better, but would multiply batches and attestations by the tenants. We did not build it.

## Ingress had no notion of a tenant's size

Turns divide what there is when a batch is full. A flood of small calls never fills one, and fresh keys all count as light
clients, so nothing held back 15,000 calls a second, forged or not.

| Option | |
|---|---|
| Limit each connection or address | Reasoned about. Gateways carry many users, and addresses are cheap |
| Refuse a tenant whose calls are mostly wasted | Reasoned about. Anyone could then shut a tenant out, for the price of some forgeries |
| **Give ingress out as gas is: by `assured_gas`, and only in company** | Chosen (rule A5). The operator has one number to set, and the on-sale alone is untouched |

The price is that a default tenant beside a busy one is held to about 6,500 small calls a second, though more might fit.

## A stream carries less than gas could buy

With ingress mended, nine attacks passed, and the flood across subnets made buys wait **28.6 s**. We had reckoned that postage
held a tenant to 570 KiB a block, and thought that safe. But a maker takes at most 768 KiB in whole parcels of up to 256 KiB, which
is two or three, and Gatehouse's buys stood behind all that was left over.

Dearer postage would also have hit Gatehouse, whose messages fill much of a stream at launch. A stream for each tenant is the
true cure, but changes the order of delivery and every parcel. We charge instead for what passes the tenant's part (rule G7).
Under that flood the worst op went from 910% of its target to 51%.

## Compiling

Creating the first cell of a module compiled it on the executor's thread. Whether a replica has compiled it cannot decide
anything, so the *manager* now rests for a set time after a deployment, while replicas compile beside execution (rule G6). That
also spaces a tenant's deployments. We saw too that a congested tenant's owner could not reach its manager, to upgrade the cell
that had run away. Now it can.

## What is left

- When lag shrinks a block (rule H4), assured gas does not shrink with it, so the neighbour's part of the block grows just
  when CPU is short. We suspect this in the misses under all attacks at once.
- Forgeries aimed at a tenant use up its portion, as valid calls from fresh keys would. Tenants are kept from each other, but a
  tenant's users are not kept from a flood of new keys.
- A tenant that is assured a whole block is trusted: A5 and G7 do not bind it. Four default tenants together can fill a stream.
- Reads are shared between connections, not tenants. 5,000 of the largest a second did no harm; we did not look for the rate that does.
- A module that has left the caches, or is first used after a restart with no cache folder, is still compiled by the executor.

With 32 cores to itself the drill passed, at 36% of the limit under all attacks at once. On eight cores it missed by 6%.
