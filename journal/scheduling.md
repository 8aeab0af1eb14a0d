# Sharing a block

**Partly replaced:** one average of gas for a cell is now [an estimate for each method](sharing-a-block.md), and its one inbox is now [a queue for each tenant](inbox-turns.md).

**The problem.** A block is executed whole, and every reply in it waits for its end. So a fair share of the gas is not enough:
a tenant that spins can use all that the others leave, and make each of their calls wait for a full block.

All figures are from `cargo bench -p tess-execution --bench blocks`, on a 32-core Xeon VM that other builds kept at a load
average of 35 to 200. The gas is exact; the times are noisy.

## Holding back the greedy

Reasoned about, and dropped:

- **Cap every tenant at a part of the block.** It wastes the block when one tenant is alone, which is the on-sale.
- **Cap a tenant that has left a backlog for several blocks.** One that sends exactly a block's worth each time leaves none.
- **Let a tenant go on up to what the next heaviest has used.** Two greedy tenants then keep each other going.

Chosen: the least strained goes first, and once *some* tenant has finished, the others go on only within their assured gas
(rules G2 and G3). It was measured against the same code with G3 switched off, a change of one line. A shop makes 300 calls
in each block:

| Beside | Without G3: gas, median block (worst) | With G3 |
|---|---|---|
| nobody | 3.6 M, 0.4 ms (1.3) | 3.6 M, 0.4 ms (0.5) |
| a cell that spins | 164 M, 47 ms (55) | 43 M, 11 ms (16) |
| two cells that call each other for ever | 150 M, 12 ms (17) | 41 M, 3.4 ms (7.6) |
| a cell that floods the shop's own | 85 M, 2.1 ms (23) | 43 M, 0.9 ms (5.0) |

The price: a tenant with one tiny call in each block holds a large, honest one to its assured gas. No rule can tell a large
tenant from a greedy one, so the operator says, with `assured_gas`. The default is a quarter of a block. The surge below
takes 41 M, so a tenant of that size should be given more.

Gas used while alone is forgiven, or a tenant would be starved for a dozen blocks when a neighbour turned up. The overshoot of
a single message is not: a deployment can be charged several blocks' gas.

A flood of *another* tenant's cell would spend the victim's share, and one inbox cannot be reordered. Billing the caller for
the callee's work would let a callee spin at others' expense. So the caller pays a toll, about eight times a small message.

## Knowing when to refuse

A count of waiting messages says little: 2,000 cheap calls are a fraction of a block, and 2,000 that spin are 270 blocks. So
each cell keeps an average of its messages' gas. The tenant's figure was at first its own average times its count. The flaw came
out while working through a failed test (which had itself expected too much): fair turns run mostly the cheap messages and leave
the costly, so that average says least about what is left. It is now the sum over the tenant's cells.

## What a block costs

| | Median | |
|---|---|---|
| idle, with streams to 75 subnets | 3.5 to 3.9 µs a block | two rows are written |
| surge: 1,500 calls and 2,500 messages a block | 13 to 21 µs a call, in eight runs; the worst block 184 ms | routing, sandbox and trie together |

The surge has 5,000 cells, a new client for every call, and 150,000 to 300,000 nonces. The aim was 10 µs, so this is a miss on
a machine this busy. The same calls to one warm cell take 1.3 to 2.4 µs, so most of it is the trie's cache misses, and the
copying and hashing of its leaves. Routing adds one nonce row a call and one cell row a cell, and no inbox row unless gas runs out.

Tried on the surge, with all variants running side by side:

| | µs a call, six runs | Samples, relative to the benchmark's own signing |
|---|---|---|
| the system's allocator | 21.5 to 33.0 | |
| **mimalloc** | 13.3 to 20.7 | 0.83, 0.87 |
| and cells' rows written in key order | 14.3 to 23.9 | 0.89, 0.89 |
| and the trie descended for 16 calls at once, to overlap cache misses | 12.8 to 22.8 | 0.81, 0.86 |

Descents were a quarter of the profile, so the last looked sure to pay. It took a quarter off the trie's own samples, and
spent most of that again on building keys and on its own walk. Neither change was kept.

## What is left

A new module is now compiled beside execution ([fairness](fairness.md)). One that has left the sandbox's cache still stops the
executor for everybody, for up to a second, so a tenant that cycles through more modules than the cache holds can do harm.
