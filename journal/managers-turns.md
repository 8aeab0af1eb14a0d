# The manager's work does not wait behind the tenant's

**Current.**

A migration ran on a timer of the tenant's, and a deletion waited for the tenant's storage. So whatever stopped the tenant also stopped the work that would have freed it
(bugs [778](bugs/bug-778-marks-passed-the-quota.md), [794](bugs/bug-794-overdrawn-cell-never-freed.md) and [796](bugs/bug-796-suspension-left-upgrade-unanswered.md)). The options were compared by reasoning.

| For migrations | Why, or why not |
|---|---|
| Release the manager's timer apart from the cells' | It would still wait for the manager's turn, behind every cell with a backlog. |
| A fixed part of each block, as the purge has | A turn must clear all of a block's marks to end, which can take four messages' gas. |
| **A step before the cells run, by tenant** | Chosen. The timer is gone. |

Such a step is outside the scheduler, so a tenant with little assured gas could take half of every block by it. It therefore yields while it is over its assurance and another tenant is active, but never for over a second.

Each turn asks whether the upgrade should still be made. Cancelling at the suspension or the handover would have been unbounded work in one message, and would need a call in each place that changes an owner.

| For a deleted cell's held answers | Why, or why not |
|---|---|
| Drop them | They may owe a refund or a reply. |
| Run them, and discard their writes | A later answer would read a false store. |
| Never hold them | A deleted cell with an endless chain could store without bound, which is bug 778 again. |
| Renew the tenant's overdraft faster | Its living cells would use that, and keep it. |
| **Let that cell alone go on, by the size of the answers in flight** | Chosen. Held answers take as much of the state already. |
