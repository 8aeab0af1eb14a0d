# An outsider tries upgrades, migrations and exports

**A record** of an outsider's trial of upgrades and exports, and not a decision.

A deploy must never change what stored bytes mean. A tester who wrote none of the code read it, and then tried to get a wrong value or lose a row with the `tess` of 95ed8962. Each attempt ran once, on one node unless it says otherwise.
This follows [the last retest](promise-check.md#a-retest-of-bugs-257-to-261-272-and-273).

Six attempts gave wrong values, from two causes. Both lay in how a conversion is identified, and are [fixed](#the-fix). No migration, export or import lost or falsified a row.

## Wrong values

In each, `tess deploy` succeeded without a warning. The libraries `la` and `lb` each have a constant `PRICE`, for an item of their own that holds 5, and `pence` multiplies it by 100.

### Bug 480: one conversion stands for all that have its digest

| Attempt | Read | Due |
|---|---|---|
| Both libraries gain `pence`, in the same words. `tess` asks for one conversion, and names no library. It is added, and calls `la::pence` | 500 and 5 | 500 twice, or a refusal |
| `la` gains `pence`, and a `fee` of 7, which the cell calls. In a later release `lb` gains the same two, and `tess` asks for nothing | 507 and 5 | A refusal |
| The cell has a `PRICE` too. It and one library each gain `#[convert(PRICE)] fn pence(old: u64) -> u64 { old * 100 }` | 500 and 5 | A refusal |

A requirement is met by any conversion with its digest, and the digest says nothing of the crate.

### Bug 481: the digest leaves out the item's module, the parameters and a type's module

One cell takes the first release and another the second. The first then takes the second too, so both run one module. `conversions.lock` should have refused the second release.

| First release | Second | The two cells read |
|---|---|---|
| `#[convert(la::PRICE)]` | `#[convert(lb::PRICE)]` | 500 and 5; 5 and 500 |
| `fn c(old: u64, _id: u64)`, which converts the key 9 by mistake | `fn c(_id: u64, old: u64)` | 900; 500 |
| `p * pence::Unit::RATE` | `p * mils::Unit::RATE` | 500; 5,000 |

The first two are how a tenant would correct a slip. The third is [bug 274](bugs/bug-274-different-conversions-one-digest.md) again, through an associated constant.

### The fix

With [the fix](bugs/bug-480-twin-conversions.md) of 301eb873 all six were refused, the second tried without its `fee`. In bug 480's three, following the error's advice then gave 500 wherever it was due.

An `#[upgrade]`'s parameters are still outside its digest. `fn c(fee: u64, rate: u64)` became `fn c(rate: u64, fee: u64)` unseen, and `--upgrade 100 7` gave 135 in one cell and 507 in another.
That matters less, since each deploy gives its own arguments anyway.

## Attempts that failed

The migrating cells began with 100,000 rows, and went from `u64` to `u128`. Meanwhile a timer changed, added or removed 100 rows each time that it ran, ahead of the copy and behind it.
After each attempt every row was compared with a separate model of those writes.

| Aim | Attempt | Result |
|---|---|---|
| Bug 274 | A statement moved out of an `if`; `pence::RATE` for `mils::RATE`; a const parameter named `TYPE`, or passed to an alias | Each was refused |
| Bug 275 | Calling a library's two conversions as they are asked for; then in the other order | 507; refused |
| Bug 276 | A library by `path` drops or rewrites a conversion that its lock has | Refused. For the rewrite, only after `tess` has had the tenant add a conversion that calls it |
| Writes | One conversion; two at once, skipping a generation; back to the first generation's name | All rows right |
| A second deploy | Another module in the middle; the same again after `tess` was killed | Refused; it waited for the end |
| A panic | At the last row; in an `#[upgrade]` after the copy, which had written a row | The cell ran on as it was, with every write |
| Order | An `#[upgrade]` uses the map before its `#[convert]`, with the type unchanged | Refused, though only after the whole copy |
| `tess cancel-upgrade` | In the middle, and a new deploy at once | All rows right |
| Raw bytes | They lie under the new generation's prefix | Refused, and kept |
| Names | Two generations of one map in a module; a value named `acc/totalsum` beside the map `acc` | Neither builds |
| Storage | Two quotas too small for the copy; one cut to 1 MiB in the middle | The upgrade failed, and all rows were right |
| Restarts | The node was killed twice in one migration. Two subnets of four and `tess` were all killed during `--all` | Each migration ended, with all rows right |
| Export | During a copy; straight after one | Refused; it had one copy's rows |
| Import | Of 396,333 rows, killed part of the way. Then another file, a `tess deploy` of a new cell, and the same file twice | The first two were refused. The import ended, and a new export had the same digest |
| After an import | Upgrading a cell that had had its conversions, and one that had not; going back past one | Each conversion ran once; refused |
| Timers and numbers | Two subnets into three, imported three times, before and after a timer fell due | It ran once. One that had run did not run again, and a deleted cell's number was not used again |

A build that is refused for want of a library's conversion does not write that library's lock. The library can then drop the conversion unseen, which is within [bug 276's limit](bugs/bug-276-a-library-drops-a-conversion.md).

Not tried: libraries from git or a registry, families, outboxes, upgrades by orders, calls between cells during a migration or an export, and power cuts.
