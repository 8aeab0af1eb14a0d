# Queries that the client verifies

**Current.**

**The problem.** "The best four seats" had to be a signed call. It waited 171 ms where a read took 41, needed a nonce, could not be watched, and ran out of gas once 10,500 seats were sold.

**The decision.** The client runs the cell's own module over proven rows. Nodes know nothing of it: to them a query is a call, and only a section that clients read marks it.

## Finding the rows

A handler cannot wait, and computes its keys in any way.

| Option | Verdict |
|---|---|
| Fetch the whole store | The prototype. It took 41 ms on a small cell, and grows with the cell |
| A server runs it first, and sends the rows with proof | One round trip always. But nodes would run tenants' code for anyone, unpaid, on the threads that serve reads. Not built |
| Suspend the handler at each miss | One round trip for each read, and browsers lack a way to do it. Not built |
| **Run it again, with all that the last run lacked** | Chosen |

Each of these guesses costs only time if it is wrong, since a run that has guessed is thrown away.

- **A missing range is taken to be empty,** and the run goes on, to meet its other misses.
- **A missing row is taken to be any other row of its map.** Taken as absent, it made `get(..).expect(..)` trap, so twenty rows would take twenty rounds.
- **A miss in a map that the run has used reaches on to the map's end,** for nine times as many rows. The search for seats reads one range for each row of the hall, and would otherwise take a round for each.
- **What a query has used is fetched first the next time.**

**One height.** A retained height can be a quarter of a second old, or be waited for that long. So the first four rounds read everything again at the newest height, in parallel requests that must all have one header.
Our first version read again only the keys that the last run had reached. A run that trapped at the first row of its index so lost the rest, and took a fourth round. The test of rounds found that.

A long read is never handed over below a height that its user has seen meanwhile. For a query we promise only the height that was seen when it was asked. A bridge's client sees new heights all the time, so a query of many rounds would never end.

## Times

Four nodes and a gateway shared four busy cores with the clients, in a development build, at a round trip of 30 ms. The cell is `testing/cells/listings`, and its module was cached. Each figure is a median of 15, in ms.

| Query | Rows in the map | TypeScript | Rust, through the bridge | As a signed call |
|---|---|---|---|---|
| One row | 10,000 | 35 | 36 | 150 |
| | 1,000,000 | 33 | 34 | 186 |
| The last four of a range | 10,000 | 35 | 35 | 134 |
| | 1,000,000 | 34 | 34 | 153 |
| Twenty rows, each joined to another | 10,000 | 80 | 67 | 127 |
| | 1,000,000 | 78 | 66 | 138 |
| That join again | 10,000 | 10 | 36 | 129 |
| | 1,000,000 | 9 | 34 | 127 |
| Every row (5 runs) | 10,000 | 359 | 251 | out of gas |
| (1 run) | 1,000,000 | 19,754 | 12,769 | out of gas |

So a plain query takes one round trip and a join two, whatever the map's size. TypeScript's repeated join came from the gateway's cache.
Its walk of a million rows first ran out of fuel where Rust's did not, so we lowered its price for an instruction.

Later, with arguments that the client had not asked for before, `tess` included (medians of 9, twelve nodes on the four cores):

| Query | TypeScript | The bridge | `tess query` |
|---|---|---|---|
| The last four of a range | 36 | 36 | 441 |
| A join of 11 to 19 rows | 65 | 99 | 498 |

Each run of `tess` connects, resolves the name, and fetches and compiles the module.

## Long walks

A walk of a million rows took 13 to 20 s. It had three causes.

1. **One page a round trip.** A page tells only where the next begins. The rest of a range is now cut where later pages would begin if keys went on as densely, and up to 4 MiB is fetched at once. Parts are used in order, so a wrong guess costs only time, and the limit of 64 MiB counts no row beyond a gap.
   The export's `Scan` cuts in the same way, but it has no order and cannot stop after so many rows.
2. **A round fetched only as many rows again as the run had used,** though it asked for eight times as many, so the handler ran about ten times over. A long range is now fetched up to its limit.
3. **In TypeScript, the processor.** `Reader` made a `bigint` for each length, `join` copied bytes through an iterator, and each step of a walk was two binary searches, twice once the cell's memory was full.

A new client walks a million rows. Four nodes shared four busy cores with it, at a round trip of 30 ms. The first and last rows were run in turn. The new `tess` was a development build, and the old one was optimised.

| | TypeScript, s | `tess query`, s |
|---|---|---|
| Before | 17.6, 19.3, 16.0 | 10.7, 10.4, 10.4 |
| With 1 and 2, beside other tests | 16.7, 12.2 | 3.8, 3.6 |
| And `Reader` and `join` | 7.9, 9.4 | |
| And a cursor for walks | 4.3, 5.2, 5.1 | 3.8, 3.7, 3.4 |

**What stands in the way** is now the client's processor: 5 s in TypeScript, where a third is the collection of three objects for each row, and 2.3 s in Rust. The 25 MB themselves need about ten round trips.

## Ending alike

The SDK sets a flag in a query, and fails any write in the same words in a client and in a replica. `cell::owner()` is forbidden too, or each query would fetch the tenant's row. So is a raw walk, which would have to know which maps a migration hides.

Rust uses the replicas' sandbox, in a crate of its own, so that `tess-client` needs no compiler. TypeScript uses the engine's. It rewrites the module to count fuel, to cap its memory at 2 MiB and to make each NaN the canonical one.

**Tests.** `queries::` in the kit and `queries.test.ts` hold random queries to the same function as a call. `bridge::queries` counts rounds, and follows an upgrade, a restore and a move. Both clients are tested against liars, and `query-page.test.ts` runs in Chromium.
