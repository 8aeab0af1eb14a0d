# Indexes

**Current.**

**The problem.** The clearing house kept two indexes by hand. A later release could add none: an `#[upgrade]` over 8,629 rows ran out of gas, and a `#[convert]` may write no other map.

An index that is silently incomplete or stale gives wrong answers, so the design is mostly about when it may be read. The options were judged by cases, and only the chosen ones were built.

| What defines an index | Verdict |
|---|---|
| Any function of the row, with a digest of its source | An edit to a function that it calls changes the order unseen, as with [conversions](bugs/bug-660-what-a-conversion-uses.md) |
| Any function, and build it again at each upgrade | Every deploy would take each index away for as long as its map takes to walk |
| **A list of fields** | Chosen. The definition is then the type of the index's keys, and replicas already refuse to change that. A computed order needs a field that holds it |

| What builds it | Verdict |
|---|---|
| The manager, as it copies a map to a new generation | The cell would switch only when the index is whole, so no read could fail. But it needs a new kind of conversion in replicas, and a second copy of a map that has not changed. It is the better design if the wait for `is_ready` proves a burden |
| **The cell's own timers** | Chosen. Quotas, exports and restores treat them as any others, and a row beside the index says how far it has got |

**What could make it stale, and what stops that.**

| | |
|---|---|
| The author forgets to build it | Reads fail, and the next write begins the build |
| A conversion changes the rows | It does not compile until the map names it. The index's row has those names, so it no longer matches |
| An `#[upgrade]` handler writes to an empty map, and a conversion then changes that row | In a conversion the index never becomes ready |
| A release leaves the index out, writes, and a later one has it again | Replicas refuse to drop an item that has data, so it must be emptied first |
| A second constant for the same map, or `store::put` | Nothing |

**A wrong guess.** A new cell's index is ready at its first write, because the map is empty. But to find that out was a walk, after which `cell::new_id` traps, so a shop's first order would have failed and no other. A `first` with no room for its result is therefore no walk.

**The clearing house** is now [an example](../examples/clearing-house/src/lib.rs), of 211 lines where it had 251 (formatted alike, without comments and blank lines). Both hand-made indexes are gone, and three reads are queries.
Its hall of 20,000 seats sells out, where the scan ran out of gas at 10,500, because an index of free runs finds the best fit. A third of the house is still the bundle's state machine, which only `await` or a join of answers would shorten.

**Tests.** `indexes::` in the kit, and `bridge::indexes` for a restore and a move in mid-build.
