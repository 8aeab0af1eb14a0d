# Queries that the client verifies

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

## Ending alike

The SDK sets a flag in a query, and fails any write in the same words in a client and in a replica. `cell::owner()` is forbidden too, or each query would fetch the tenant's row. So is a raw walk, which would have to know which maps a migration hides.

Rust uses the replicas' sandbox, in a crate of its own, so that `tess-client` needs no compiler. TypeScript uses the engine's. It rewrites the module to count fuel, to cap its memory at 2 MiB and to make each NaN the canonical one.

**Tests.** `queries::` in the kit and `queries.test.ts` hold random queries to the same function as a call. `bridge::queries` counts rounds, and follows an upgrade, a restore and a move.
