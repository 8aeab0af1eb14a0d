# Governors, and tenants with several owners

**Current.**

## The problem

One `operator.key` could give any tenant to any key with one `tess admit`, and it could never be replaced. No consortium can accept either.
[The manual](../docs/operate/governance.md) says what there is now. These options were reasoned about, and only the chosen ones were built.

## How k of n sign

| Option | |
|---|---|
| A threshold signature under one Ed25519 key | Replicas would need no change. But every change of members needs a ceremony, signing takes two rounds, and the state does not show who signed. |
| Each governor votes with a call | Every governor must be online, and reach every subnet, for every order. Proposals need storage and an expiry. |
| **A file that collects plain signatures** | Keys can stay offline. One call for each subnet carries it, and costs 100,000 gas a signature. |

Governors are simply the owners of tenant 0, so one mechanism serves both. The old `owner` of a tenant became its delegate, which kept every row and
method as it was. A tenant that has given no order has no row in the directory, and its one key owns it. We had planned a step of the migration to write the
first governor. It is not needed, and old networks are tested to be governed by their operator.

Kinds of order are an enum, the directory has a prefix of its own, and the governors' orders are kept in the state. Orders that change members, versions or subnets can be added to
those, and a new subnet can be given the whole chain.

## What we had to get right

- **A valid order always takes its number.** A suspension fails on a subnet that lacks the tenant. If that subnet refused the order, its chain would part from the others' at once.
  So validity follows from the chain alone, and a failure is recorded beside it.
- **The new keys sign a handover too,** as in the rotation of The Update Framework's root keys. A slip in the governors' keys could never be undone.
- **One order names the owners and the delegate.** With two, the founding key would keep its power to suspend after a handover that seemed to remove it.
- **The file has no description.** Whoever sends it could make a comment say anything, so it holds only the signed bytes, and `show` puts them into words.
- **A majority does not by itself prevent two orders of one number.** Honest signers must sign only one, so `sign` remembers. A dishonest governor who is in both
  majorities can still do it, as one of three can with two honest ones who are each shown another order. The subnets then have different chains, and each stays governable.
- **A suspension would have stopped the veto,** since a suspended tenant's manager took no calls. The governors could have suspended, waited a week and taken it. The veto is exempt.
- **An outage or a jump of block time would have used up the seven days.** Running time is no answer, because it stands still on an idle subnet. Gaps of over ten minutes between blocks are added to the delay.
- **The owner who sends an order is not the caller of `init`.** A cell that trusts its creator would have given that one owner the power of all.

## What is left open

- A subnet cannot know that a tenant exists elsewhere. Where it is absent, the operator can admit another key under its number at once.
- Any one governor can call the operator's manager, which runs first in each block. So one can load a subnet until the others remove it.
- The operator could end a hostile tenant's endless chain by taking the tenant. That tenant can now veto, so such a chain goes on at the rate that a suspension allows.
- Chains that have parted cannot be joined, except a tenant's by a recovery. [We tried a merge](bugs/bug-1631-parted-chains.md).
- Over f nodes can keep a veto out of the blocks for a week, as they can any call.
