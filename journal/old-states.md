# One handle and one budget for old states

**Current.**

## The problem

A state was kept for five reasons: it waited for a certificate, was the newest certified one, was pinned for peers, was leased to one, or was being paged through by a client.
The replica decided on pins and leases by *height*, and sent the lists to the state worker with each certificate. So there were two copies of each list, and the replica's could name a state that the worker had already freed.
Two reports put that right afterwards, and a pin could be offered to peers in between. Leases and clients' heights each had a rule for being spilled, and pins had none.

## The design

Whoever wants a state holds a counted handle on it, and the state goes with its last handle. `OldStates` holds those of pins and leases, and the proof server those of clients. The worker holds only what waits for a certificate, and the newest that has one.

| | Before | Now |
|---|---|---|
| Is a state held? | `StatesGone` said so later, and the pin was moved | `VersionTable::get` says so at once |
| Memory | Leases were spilled after a checkpoint, and clients' heights by a second rule | Rule `state.old` spills whatever is old, without knowing who holds it |
| Disk | The worker was told which lease to spare, ended others, and reported `LeaseEnded` | The cleaner publishes each old state's cost in the table, and `OldStates` drops handles until the sum fits |

Gone are both reports, three of the four fields of `StateTask::Certified`, the worker's `pinned` and `leased`, and `Retention`'s `held` and `left_out`.

| Option | Verdict |
|---|---|
| Spill every old state alike | One pin is always held, and is older than most checkpoints. By calculation a cold sale would write half as much again, for a state that nobody fetches. Not built |
| Spill a state once it is 10 s old | The worker would need the time of each height. Not built |
| **Spill all but the newest, and that too if memory is short** | Chosen. The newest is nearly always the pin |
| End clients' heights for their cost on the disk, as leases are ended | A tenant that rewrites much could then end other tenants' long reads, which P34 promises against. Not built |
| The worker reports that the disk is short, and the replica ends one lease for each report | Reports that are already on their way would end more leases than need be. Not built |

## Tests

No test was changed. The simulator's stories of leases, pins, snapshots, backups, roll-backs, damage and cold states pass as they were.
