# A cell's life: creation by cells, listing and deletion

**Partly replaced:** a family's fixed list of subnets is now [several lists](placing-members.md), and the counter that numbered members is [gone](bugs/bug-3073-a-cell-with-another-number.md).

**The problem.** A reviewer built an auction house as a new user would. A cell could not create a cell, so each lot needed a server that held the owner's key. Nothing deleted a cell or a module, though both have quotas,
and every caller left a nonce for ever. No command listed cells, and the library read up to a page of 128 KiB for each, since their rows lie among their stores.

The options below were weighed by reasoning. Only the chosen ones were built, so only they have figures.

## Names

| Option | Verdict |
|---|---|
| The address is a hash of the name, as in Durable Objects | A number has 32 bits, so names would collide. And a name that is created again would have its old address, with its nonces gone: old calls would run again |
| A cell picks the subnet and the name | Racers that pick different subnets get two cells, which was a bug of `tess deploy` already |
| **A family has a fixed list of subnets, and the name's hash picks one** | One manager decides each name. Chosen |

The creator asks its own manager, which relays. If the SDK computed the home, every module would carry BLAKE3 and a copy of the list that could be wrong. The relay is an ordinary forward. Readdressing the
message would save a step, but a cell's room is counted by the subnet that answers, so the counts would have drifted.

`create` is "get or create", and says which. A refusal for a taken name would make every racer ask twice. The reply has a height, since a client's reads are only promised to be as new as what it has seen *of that subnet*, and
the reply reaches it from the creator's.

Creators' arguments for `init` name no types. Rather than let a new module misread them, a manager refuses one whose `init` differs while the family has creators.

## Numbers

Freeing nonces is safe only if the number never comes back. A row for each deleted cell would be a new leak, so members are numbered by a counter and leave nothing. Owners choose their numbers, so each of those leaves 24 bytes.
A restore changes a counter, so since [bug 3073](bugs/bug-3073-a-cell-with-another-number.md) a member's number comes from its name, and it leaves a row too.
We considered a high-water mark for owners, which needs no rows. But deleting cell 1,000 would then forbid 5 to 999, and Gatehouse computes its addresses.

## Deletion

| Option | Verdict |
|---|---|
| Refuse while the cell is busy | A stranger could keep it alive, and a cell that deletes itself is always busy |
| Reply once the cell has drained | A cell that deletes itself awaits that very reply, so it would never drain |
| Remove it at once, and fail the answers to it | An answer handler is where a cell undoes a step, and it carries the duty to answer a client |
| **Reply at once, fail calls unrun, let answers run, then remove the row** | Chosen. `UnknownCell` already means "did not run" to every caller |

The row goes before any other, in one block, so no reader can be shown half a store. The place in the quota of cells is given back at once, or a house at its quota would refuse a lot just after closing one. Cells that are
still being freed are bounded by the quota of storage.

Nothing polls for cells that have drained. Only a block that opens a cell can leave it idle, so the pass that saves a block's cells looks at one flag.

**Timers** lie in one table for each tenant, by time. An index by cell would add a write to every timer of the on-sale. Leaving them to fall due would keep a timer that is set for the year 9999. Scanning the whole table for each
cell is quadratic in a house whose lots each have one. The row that counts a handler's timers was written anyway, so it now holds their earliest time too, and the search stops when it has found as many as that row says. That is one step for a
cell with one timer. A cell with one near timer and one far one still pays for a look at all of the tenant's between them.

**Nonces** are counted in three ways (rule U6), and a trickled one not at all. Giving back 64 bytes each would let a tenant gain storage, and leaving the guests' counts alone would lock newcomers out after enough lots. So a cell's row
counts its guests' nonces. Nothing says how those from before version 10 were counted, so they are taken for storage, and stay under the guests' cap.

**Modules** have a count of users. A deleted module may be resident, and a replica that starts reads its code from the tenant that the resident row names. Left alone, that replica would have loaded nothing, and
disagreed with the others. Evicting it would let one tenant make another pay for compiling a shared module again and again, so the row is pointed at another tenant that has it, if there is one.

## What a living cell pays

Its row is 13 bytes longer, and that of a timer's count 16. A call tests one flag in a row that it has already read, when it is accepted, when it runs and when the row is saved. It reads and writes no more rows, and its gas is the same.
A block looks once for cells to purge, and its summary once.

## Figures

From `drill lots`, with subnets of 13 at a 30 ms round trip and the quick profile. **The 32-core machine was shared with builds and tests, at a load average of 120 to 150,** so the rates are lower bounds.

`churn` passed in its one full run: 10,170 lots in 63 s under a quota of 100 cells on each of two subnets, with 160 nodes killed. Sellers were told 3,708 times that a name was taken and 4,284 times that the quota was full. No answer was wrong, and no row was left.

| `rates`, all three runs | 10,000 lots | 100,000 lots |
|---|---|---|
| opened, each by a signed call to the house | 4,366; 7,022; 6,693 /s | 6,377; 9,934; 9,734 /s |
| listed | 53,466; 59,588; 61,539 /s | 54,003; 59,863; 64,063 /s |
| closed, each by a signed call to the lot | 6,524; 6,762; 7,866 /s | 5,146; 8,925; 7,704 /s |
| all rows freed, after the last close | 0.45; 1.66; 0.38 s | 0.17; 0.57; 2.40 s |

**The aim of 10,000 a second was missed in 3 of the 3 runs on a busy machine.** One run at 670131c5 on a quiet 32-core EPYC opened 15,887 a second of 10,000 lots and 14,732 of 100,000, and closed 13,399 and 16,732. Nothing got steadily slower at ten times the size. The drill has 5,000 sellers with one call each under way, so 10,000 a second needs waits under 0.5 s.
If a quiet run misses too, look first at the manager's inbox: past 32, cells' requests queue in rows of the state (rule I5), which costs each a write, a read and a delete.

On protocol version 12, with no change for its sake, [three runs](../docs/reference/benchmarks.md#a-tenants-tools) that had priority on a busy machine met the aim at both sizes. Each of the 5,000 sellers waits at least 180 ms, so the drill cannot show more than 28,000 a second.
