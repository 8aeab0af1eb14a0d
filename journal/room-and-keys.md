# Room for a program, keys, and reading backwards

**Current.**

**The problem.** A clearing house was built as a new user would build it. Its keys had to be tuples, its leaderboard needed the key `u64::MAX - sold`, and a prefix was two whole keys. Gatehouse's event cell used 93% of the 256 KiB of code.

## Size

The event cell's code, and the gas of the standard sale's sections and wallets (`cargo bench -p gatehouse-onsale --bench execution -- 0.02 3`). Gas has no noise. The times did, on a busy machine, and are left out.

| The cell's crate is built with | Bytes of code | Gas for a call |
|---|---|---|
| level 3, inlining at 1,000 (the default) | 243,290 | 30,876 |
| level 3, the usual inlining | 162,694 | 32,234 |
| level `s`, inlining at 275 | 165,306 | 31,946 |
| **level `s`** (`optimize = "size"`) | 141,564 | 34,748 |
| level `z` | 122,668 | 42,144 |

The main job's cells are small, so the default stays, and a crate can ask for size. `tess` says so when a module is too large. The flag is for the cell's own crate alone, so no library is built twice.
We weighed falling back by itself. Cargo would then build a large cell twice at every run, since each flag undoes the other's output, and one more line would raise a cell's gas by 12% unasked.

The limit has since been raised: see [large modules](large-modules.md).

## Keys

`#[data]` does not derive `Key` by itself. A type may already have one by hand, with stored bytes that a derived one would read otherwise, so it takes `#[data(key)]`. The clients needed no change, since they encode keys from the description.

## Backwards

| Option | Verdict |
|---|---|
| Clients find a range's end with forward reads, by the gaps in witnesses | No change in nodes, but a round trip for each level or few |
| A second walk for going backwards | Two copies of the subtlest code in the trie |
| **One walk with a direction** | Chosen. It mirrors four expressions. The witness has the same form, and is read from the other end |

The imports `first` and `last` take both bounds, where `next` took one. A walk so reads no row past its range, and whoever runs the cell learns which range it wants, which queries need.

Our first version stopped every node at a read of no ranges, for which the prover makes one up, and asked for its direction. The tests in Rust passed, and `tess up` found it.

**Tests.** `keys::` in the kit holds a map to a `BTreeMap`. `witnesses::` does so for pages, and `bridge::ranges` and `ranges.test.ts` use real nodes.
