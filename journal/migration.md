# Migration and export

**Partly replaced:** the manager's timer is now [a step before the cells run](managers-turns.md), and an export's heights are now [a cut](moves-export-cut.md).

**The problem.** One map of 3,000 rows could not be upgraded, since [a conversion](types.md#conversions) had one message's gas. A reviewer's own export of 2,000 cells mixed six heights, and no tool carried a tenant to another network.

The options were weighed by reasoning, unless they have figures.

## Converting a large map

| Option | Verdict |
|---|---|
| New fields at the end, with defaults | It is instant, but converts nothing else, and every client must decode short rows |
| Convert each row as it is read, and sweep the rest, as was first planned | Clients read the store directly, and would meet two types in one map. A conversion that panics at row 900,000 leaves a cell that can go neither on nor back. Every read of every cell pays for a test |
| Stop the cell, and convert in place | The same panic, and an outage as long as the map |
| A shadow copy outside the store, moved in at the end | A leaf's hash covers its whole key, so the move would rewrite every row again |
| **A second copy under a new generation of the name, and one switch at the end** | Chosen. It is how `gh-ost` changes a MySQL table |

So `types.upgrade` still holds at every height, `#[convert]` is unchanged, and any failure leaves the cell as it was. The prices are room for two copies, and a `@2` that the tenant must write when told to.

Rows that the cell writes meanwhile are marked, and converted in the next turn. Converting them within the writing message would always keep up, but its cost would have no bound, and groups would have to run a second module.
A cell that is not migrating pays for one comparison in a message that commits, of a byte that its row had already.

The turns are a timer of the manager, and not a phase of the block as purges are. So they take their tenant's share of gas, and stop at a suspension, by rules that exist.

## Export

| Option | Verdict |
|---|---|
| Cut a tenant out of a backup | It needs an operator's admin port, and holds rows whose formats change with each release |
| Carry the messages that are under way | They lie in inboxes, lanes and streams, and owe answers to clients of the old network |
| **Certified reads at one retained height, while nothing is under way** | Chosen |

[The tenant's statement](usage.md) says whether a call is in flight. That is not enough with two subnets, since a whole purchase fits between their heights, which would give a seat that nobody paid for. So each subnet is read
before any height is retained, and must have run no message since.

An import writes the stores before their cells exist. It counts its parts, so that it can be run again after any crash, and sets each timer once.

## Figures

They are from `crates/tess/benches/tenant.sh` on a machine at a load average of 70 to 150. [The benchmarks](../docs/reference/benchmarks.md#a-tenants-tools) have today's.

**The first export ran at a flat 12.6 MB/s,** though 48 pages of 128 KiB were under way and `tess` used a tenth of a core. The client's own budget for a link held it back: a request pays for an answer of 16 KiB, and the rest counts
as a liar's flood. Crediting whole pages would have let a liar and a client take eight times as much of a gateway's thread. So a scan asks for 16 KiB at a time, with up to 256 under way. On four nodes, 300,000 rows then took 1.3 s where they had taken 2.5, though the second `tess` was also built with more optimization.

**The aim of 50 MB/s is missed,** at 43 for a million rows. A tenth as many take 0.83 s, so each further byte goes at about 60 MB/s. The rest is the start: the certificates, the cut, the catalog and the window's growth.

**Two limits happened to be equal,** at 67 MB/s. A scan advanced by its furthest cut, 128 pages, in each round trip, and the emulated link has a window of 1 MiB. These are exports of 100 MB from four nodes, at a load average of about 100.

| Change | Seconds |
|---|---|
| none | 2.41, 2.49, 2.84 |
| modules read beside the stores | 2.40, 2.42, 2.51 |
| and the window grown by 3 a page (dropped) | 2.37, 2.44, 2.52 |
| or cuts at 4, 16 and 64 pages, to shorten the tail (dropped) | 3.84, 3.88, 4.07 |
| or **cuts at 8, 64 and 512** | 1.92, 2.31, 2.33 |

So the link now sets the pace, and the median is still 43 MB/s. Half a second goes on the start: five round trips, and then a wait for the retained height.

**The import was the slowest tool,** at 36 s for a million rows on 13 nodes. A client sends one cell's calls to one replica, so that they arrive in order, and a replica may fill only its share of a block.

| Calls go to | 100,000 rows, in s | A million |
|---|---|---|
| one replica | 4.3 to 4.9, in five runs | 36.0 |
| 4 or 13 pools | 4.4; 4.0. We took that for no gain, but every pool had picked the same replica | |
| 4 or 13 pools, each with a seed of its own (32aacd2f) | 2.8; 2.1 | |
| **each to any replica, from one pool,** in frames of 128 KiB where they had been 16 | 2.0 to 2.5 | 9.7; 9.6; 9.9 |

The calls now wait in the state for each other. After a kill some lie behind gaps, and would take the next run's nonces, so each run first sends 256 barriers.

Many small cells cost no more than their bytes. On four nodes, 51,787 were exported in 1.7 s, and imported through one replica in 2.8.

## Mistakes

- **Bug 371.** `tess deploy` kept the lock on its key while it waited, so a `tess call` in another terminal hung until the migration ended. It now gives the lock up once its call has run.
- An accepted call's outcome is kept for 90 s, after which replicas say only that its nonce is used. So a longer upgrade would have ended as unknown. One that a suspension held up for two minutes now ends as it should.

## Several sources

One emulated link carries 67 MB/s, and one replica proved every page. These are seconds on 13 nodes, at a load average of 40 to 110.

| Each step adds to the last | Export of 10 MB | Of 104 MB |
|---|---|---|
| protocol 11 | | 2.85 |
| eight replicas are asked to retain a height, and those that chose the commonest share the pages | | 2.17 |
| proofs are verified on a thread of their own | | 1.88, 2.01, 1.86 |
| the file is synced while it is written | 1.03, 1.06, 1.00 | 1.81, 1.72, 1.72 |
| **eight even cuts,** and the window grows by 3 for a quick page | 0.60, 0.61, 0.61 | 1.66, 1.59, 1.65 |

A trace of the small export showed what the cuts at 8, 64 and 512 pages cost. The pages under way grew by only a half in each round trip, never passed 75, and ended with eight in a row. What is left is 0.28 s before the first row is asked for, and 1.1 s of CPU for a million rows,
nearly half of it BLAKE3. The window of 256 pages allows about 120 MB/s.

The import's calls went to replicas at random, so all waited for the one that had drawn most. They now go in turn, with twice as many under way, which together took it from 9.9 s to 8.3 to 8.5 in four runs, and to 9.4 and 10.0 in two. So that gain is not proven.
Admission counts a byte of a call as 64 ns of the subnet's time, since every node receives, logs and keeps it. So the roofline is 16 MB/s. That limit protects the other tenants, and we left it.
