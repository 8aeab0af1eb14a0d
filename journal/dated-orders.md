# Dated orders

**Partly replaced:** how restrictions, vetoes and undated orders are judged is now [orders that only permit](orders-that-only-permit.md).

## The problem

Orders form one chain, but each subnet interleaves them with the delegate's calls, vetoes and handovers in its own way. So a subnet that had missed an order carried it out over a newer act. Testers found that
in bugs 1047, 1264, 1381 and 1741, and each got a guard for its own case. Bugs 2021, 2022 and 2024 were the cases without one. No guard in `tess` can help when only a silent subnet has the order.
These options were reasoned about, and only the chosen one was built.

| Option | |
|---|---|
| Each call names the newest order that it follows | Its sender cannot know of an order that only a silent subnet has. By naming a future number, a delegate could void orders |
| Calls carry random ids, and an order names those that it has seen | No clock is needed. But eight methods get new arguments, and a subnet that alone has an old id, and is down at the proposal, ignores the order |
| The submitter says when the order was first taken | One governor could void an order that k have signed |
| The submitter proves that with a certificate | A pairing and a row for each order, and it always compares two subnets' clocks, which failed in [bug 4](bugs/bug-04-stale-write-back.md) |
| One date in the order | It too compares two clocks |
| **The order names each subnet's block time, and a subnet stamps other changes with its own** | No call changes. A time is compared only with one of the same subnet, unless that was silent at the proposal |

Stamps are for each setting, down to one quota or family. With one stamp for a tenant, a change of its name would have voided a suspension. For the same reason `tess admit` now calls `set_quotas`: `admit` names every field, so it cannot say which were meant.

An order that a subnet takes while it lacks the tenant leaves no trace there, so admissions need [a rule of their own](bugs/bug-2020-admission-past-an-order.md).

## Who gains a power

- A delegate can void an order by acting between its proposal and its submission. It could always undo the same order afterwards. The first `submit` then exits with 3.
- A retired delegate could have done so on a subnet that had missed its retirement, and that would have been new. So a stamp has the delegate's key, and counts only while that is the delegate. That [does not protect](bugs/bug-2162-retired-delegate-voids-orders.md) orders from before the retirement.
- A tenant's key can veto a recovery that has only been proposed. It could veto it for seven days anyway.
- A proposer can name an early date, so that the order yields to an old change. The date is signed, `show` prints it, and `submit` names each subnet where the order yields. A late date gives the former behaviour.
- Nobody chooses a stamp's time, so no act can void orders that are proposed later.

## What was removed, and what was not

The hash that `veto` takes was removed, [wrongly](bugs/bug-2160-veto-of-an-undated-recovery.md), and is back. The delegate's commands no longer warn of silent subnets. They still give missed orders and repeat their change,
since such an order may admit the tenant, or be of an earlier release.

## What is left open

- For a subnet that was silent at the proposal, the date is the others' newest time plus the wait. An act there within the clocks' difference of the proposal can be misjudged.
- An order without a date acts as before. Its signatures cover its bytes, so it cannot be given one.
- A tenant keeps the stamps of 64 families, about 8 KiB at most, since no quota pays for them.
- A tenant's own order that races its admission can miss the new subnet. That is then behind like any other, and takes the order when it is submitted again.
- A date does not help bugs 1120, 1260 and 1630. In each, the subnet that admits the tenant has no trace of the newer act to compare it with.
