# Runs that had failed with no cause, and tests that had become easier

**A record** of what a second look found, and not a decision. The machine's load average was 40 to 390, on 32 cores. [The simulator's page](simulator.md#seed-170505136) has the two seeds.

## `hostile`'s 33 violations

That record was gone, and [bug 500](bugs/bug-500-unheard-outcomes.md) was only inferred, from a sale with another kind of client. We played the same last 15 attacks with version 17's programs, on three cores that others also used.
912,127 events went unanswered, and **no promise was broken.** But nine calls had run unheard, which the driver has taken from the certified log since that bug's fix.

We then took those nine outcomes out of the record, as the older driver would have left it. The checker reported P4, with 12 gaps in cells' sequences, and P19, for two wallets. The first run had those two and P3, and 33 lines are what three promises can fill.
So the drill does have that cause when it is starved, and it gives violations of that kind. That it was the only cause in the lost run cannot be shown.

## `soak`'s violation

**It was not brought about again.** The run was version 13's `age`, beside four other drills. [Its figures](drills-of-version-13.md) have one line of violation, 360,984 unanswered events, and a restarted node that never served.
That fits a stall (P7) or one unheard call, and we cannot say which. Version 17's short form passed on one shared core. The full one needs about eight cores for 30 minutes, which we did not have.

## Four stories near their limits

Each was played with other seeds of the simulator's own delays.

| Story | Limit | Other seeds |
|---|---|---|
| `however_liars_serve_a_snapshot…` | 1.5 s | At worst 1.31 and 1.22 s |
| `makers_stop_inviting…` | 35 invitations, and none on thin links | 39 and none, twice |
| `a_node_that_no_snapshot_brings_near…` | 60 s | At worst 45 and 44 s |
| `the_batches_of_a_download_over_a_thin_link…` | 7.59 MB of batches | **7.63**, and 7.23 |

That is too few seeds to call the first three steady. The last is [bug 4702](bugs/bug-4702-late-finality-keeps-batches.md).

## Tests that had become easier

| Test | Now |
|---|---|
| Those of bugs 257 and 860, which had been deleted | Both bugs have since been fixed, with tests |
| What is left of bug 228 had none | `a_tenant_that_calls_all_its_modules_after_an_upgrade_pays_for_the_wait` is expected to fail. Charging for those modules again would also make each tenant's first calls after an upgrade wait, so we left the product as it is |
| Those of bugs 171, 735, 1321, 1560 and 1631 assert the fault | Unchanged. Each fails if the behaviour changes, as an expected failure would, and SECURITY.md argues that no rule can do better |
| Three outside scripts of what an added subnet inherits passed if the ceremony failed | They now demand that the subnet is added and serves, that the tenants are admitted there, and that the rightful key can deploy. All three pass |
| `subnet-of-another-version-is-added` never reached `govern submit` | It does, with new nodes of version 20 beside a network of 19, and demands a refusal that names the version. It passes, and so does its control |
| `activation-moves-only-some-subnets` orders with the older `tess` | It still does, now with version 19's, since a newer one refuses to. It passes |
| `guard4`'s step that proves every row; bugs 725 and 726 | **Not restored.** That step is in no copy of the check that we have, and version 9 was not built |
| The benchmarks gave only the better scenario of `rush` | They give both, and say that `storms` has one thread. **Neither drill was played,** since a run on this machine would be void |

## The manual's repairs

We played these as repairs.md has them, on four processes that a ceremony had founded: restarting each node, a stopped subnet, a lost disk, deleting the module cache, a lost `owner.json` or `protocol-N`, and a lost key folder after a resharing. All worked.
A node that fetched the state and ran a call made 83 kinds of system call, all of which its unit allows. `systemd-analyze verify` faults both units only for the program that is not installed here.

Not played: the units themselves, the image, the manifests, a node that has lied, two chains, a recovery and an import.
