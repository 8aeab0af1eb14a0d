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
| The author forgets to build it | The upgrade begins the build |
| A conversion changes the rows, or a release has the index on another map or not at all | Replicas delete its state, as below |
| An `#[upgrade]` handler writes to an empty map, and a conversion then changes that row | In a conversion the index never becomes ready |
| A second constant for the same map, or `store::put` | [Every write passes the index](bugs/bug-4010-a-second-constant-left-an-index-stale.md) |

**A wrong guess.** A new cell's index is ready at its first write, because the map is empty. But to find that out was a walk, after which `cell::new_id` traps, so a shop's first order would have failed and no other. A `first` with no room for its result is therefore no walk.

**The clearing house** is now [an example](../examples/clearing-house/src/lib.rs), of 211 lines where it had 251 (formatted alike, without comments and blank lines). Both hand-made indexes are gone, and three reads are queries.
Its hall of 20,000 seats sells out, where the scan ran out of gas at 10,500, because an index of free runs finds the best fit. A third of the house is still the bundle's state machine, which only `await` or a join of answers would shorten.

**Tests.** `indexes::` and `index_stories::` in the kit, and `bridge::indexes` for a restore and a move in mid-build.

## Replicas decide when an index is out of date

At first the index judged itself. Its state held the map's name and the conversions that the author had named, and counted only while the source had the same. Testers found three ways past that in an hour: bugs 4011, 4012 and 4079.
All have one cause: a module does not know what ran before it, and none of its code need run in an upgrade.

| Option | Verdict |
|---|---|
| Check `after(..)` against the module's conversions, and put more into the state | It mends 4011 alone. After a rollback, the module and the state are both as they were |
| The SDK exports an `upgrade` handler of its own | It sees no conversion, and a module has only one such export |
| Build every index at every upgrade | Each deploy would take each index away |
| **The schema lists each index and its map, and the manager acts on a difference** | Chosen, as the rule `types.indexes`. `after(..)`, its check and the comparison of definitions went. The state's row now says `Ready` only when that is true, which clients that read it directly depend on |

It costs a line of `tess.schema` that replicas of version 17 refuse, and about 50 lines in the manager.

The property test came first. It takes a cell through 40 random upgrades, writes and waits, among ten releases, for each of 40 seeds. The old code failed its first seed.
