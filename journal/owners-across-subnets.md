# Owners across subnets

**Partly replaced:** an admission on a proof alone is now [an order that only permits](orders-that-only-permit.md).

## The problem

A cell knows its caller by a tenant's number. So a key that owns the tenant on any subnet has its say on all. Each subnet decided alone who that was: a new one from the founder's key and a replay of
old orders (bugs 750 to 754), and any one from the delegate's word (bug 1120). These options were reasoned about, and only the chosen ones were built.

## How a new subnet gets its governors

| Option | |
|---|---|
| Replay the orders without their effects | The founding key is still obeyed first, and still needed |
| The ceremony signs the present governors, and the nodes begin from that | A handover between the ceremony and the order spoils it. Every node, a wiped one too, needs one more file, byte for byte |
| The old subnets send them in a stream | It needs no sender. But a restore can lose a message, and the managers have no way to send one unasked |
| **The old subnets record them, and the new one is shown that row with its certificate** | Nobody has any say before the old subnets have taken the order. The ceremony, the key folder and the order's encoding stay as they were |

The row is of the moment of the order, and not of the present. So its proof cannot be too old, and the subnet takes later orders like any that was down.
A call needs a sender that the subnet knows. Letting any key in would have changed admission and the bound on nonces, so a new subnet's tenant 0 belongs to a public key that can call only `join`.
A subnet that version 13 added lists itself already, and so never joins.

## How a subnet gets a tenant

| Option | |
|---|---|
| `tess` checks, and the nodes do not | The delegate need not use `tess` |
| An added subnet is told which numbers are taken | It leaves the founding subnets, and tenants admitted later, as they were |
| Proofs from all other subnets | A pairing for each subnet, and two admissions at once can each prove that the other has not happened |
| Messages carry their tenant's owners, and receivers compare | Calls would fail during every handover |
| Subnets announce admissions in their streams | The same race, as long as a stream takes |
| **Subnet 0 gives out numbers, and any other admission needs one proof** | No race, one pairing, and nothing changes in a network of one subnet |

We first meant to admit every tenant to subnet 0, with no quota if it was not wanted there. But a family's members go to all of a tenant's subnets by default. So subnet 0 keeps only a reservation.
That names a subnet as well as a key, or the first owner could be admitted anywhere for ever.

The proof is a call of its own, before `admit`. An order is signed days earlier and cannot hold a fresh proof, and this way the encodings of `admit` and of old orders stay.
Subnet 0 gains no power that it lacked: n - f of any subnet could already send messages as any tenant.

## What is left open

- A proof is good for 30 s, so [a handover waits that long](bugs/bug-1120-any-key-as-a-tenant.md#a-proof-from-just-before-a-handover) while some subnet lacks the tenant.
- Subnet 0 does not know of a tenant that it has lost in a restore. Only `tess` protects that tenant until it is admitted there. The same holds of an order for one that an earlier version admitted only elsewhere, until [the census](bugs/bug-2025-older-tenants-number.md).
- The old subnets cannot tell which program the new nodes run. Only `tess` refuses a subnet of version 13, which would obey the founder.
- An order that copied one subnet's owners over another's would mend a hostile key's subnet. It would also let the governors spread a key that they had planted, so there is none.
