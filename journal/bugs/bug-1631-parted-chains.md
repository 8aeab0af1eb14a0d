# Bug 1631: subnets that took two orders of one number could never be governed together again

**Found by** a reader of [our own design](../governors.md), which admitted it.

**How it showed.** One governor of three shows each of the others another order, and gives the two to different subnets. From then on every order had to be signed once for each.

**Cause.** An order could follow only one other.

| Option | |
|---|---|
| Any two quorums share two governors | It forbids two of three, which networks have, and two of them could still do it |
| Subnet 0 takes each order first, and the others need its proof | No suspension by order while subnet 0 is down. A restore of it parts the chains anyway |
| A second round of signatures | With two of three, the liar is still the only one in both quorums |
| **An order that follows several** | Chosen, and later undone. It also mends a slip with `--instead-of`, and a restore |

**Fix.** A handover with `--merge` names the last order of each chain. It is a handover because the chains may differ in their keys. Each subnet needs k of its own, so no chain's keys gain a say elsewhere.

**Test.** `a_merge_needs_the_keys_of_each_chain_and_is_taken_once` and `subnets_that_took_two_orders_of_one_number_are_governed_together_after_a_merge`.

**Cost.** A kind of order. Chains can still part, each by an order that k governors signed. A merge undoes neither order, so two subnets that were added under one number stay.

## Undone

The merge broke two promises of security: [bug 1744](bug-1744-merge-past-the-guard.md) and [bug 1745](bug-1745-merge-gave-a-subnet-away.md). So "no chain's keys gain a say elsewhere" was wrong. The old bug is milder. It takes two fully signed orders of one number, loses nothing, and leaves each subnet governable with `--follow`.

The action, the option and their two tests are gone. No release had them. SECURITY.md states the limit, and `subnets_that_were_given_two_orders_of_one_number_each_obey_only_their_own_chain` shows that each stays governable.

`tess govern propose` now warns of a threshold at which two sets of signers need share only one key, and the manual's example is three of four.
