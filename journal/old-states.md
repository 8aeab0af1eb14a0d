# One handle and one budget for old states (not built)

A state is kept for five reasons: it waits for a certificate, it is the newest certified one, it is pinned for peers, it is leased to one, or a client reads it page by page. The plan was to replace the last three, and spills, with one handle and one budget.

Pages and twigs brought a part of that. Every holder has the same counted `Version`, an old version's records are simply live for the cleaner, and `State::is_short_of_disk` is one budget over all of them. The rules for slots and for closing removed files are gone.

We read what merging the rest would take, and left it.

| Merge | What stands in the way |
|---|---|
| Spill pins as leases are spilled | One pin is always held, and is older than most checkpoints. By calculation a cold sale would write half as much again, for a state that nobody fetches |
| End readers' heights for their cost, as leases are ended | A tenant that rewrites much could then end other tenants' long reads, which `proofs.paging` promises against |
| One list of heights, in order of worth, for `pinned`, `leased` and `spared` | It removes one field and one report, and no rule |
| **`Retention` holds `Version`s, and not heights** | This is the one to build. The replica would know at once whether a state is held, which removes `StatesGone`, `Retention::held`, `Pin::is_held` and the worker's `pinned` and `leased`. The worker would need only to name a lease that costs too much. The stories of `cold_states` and `leases` cover it |
