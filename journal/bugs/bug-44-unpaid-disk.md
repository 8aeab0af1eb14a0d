# Bug 44: reads from the disk were unpaid

**How it showed.** A tenant stored 200 MB on a node with a budget of 16 MiB, and looked keys up at random. One block made over 500,000 reads of the disk: 74 ns
for a unit of gas at 20 µs a read, against the 3 ns that docs/cells.md allows.

**Cause.** Gas paid for a read from memory. What a replica has in memory is its own affair, so the price cannot follow that.

**Fix.** The price follows a model of the memory that is in the state (rule G10 of docs/routing.md). Each tenant has a share of 256 MiB, and at most 64 MiB. For a tenant that stores more, the state lists
the nodes of the trie that it has fetched or written last, up to its share, by names of 8 bytes. An access pays for one read of the disk for each node between its key and the nearest listed one.
The list is first in, first out, so using a listed row writes nothing. Each tenant has its own, so that none can raise another's price by reading.

The price is no part of a message's own gas, and cannot fail it. A tenant that runs up more than a block's gas in one message waits afterwards ([bug 77](bug-77-limit-on-the-disk.md)).

| Tried first | Why it was replaced |
|---|---|
| A flat price of four reads for every access by a tenant of over 64 MiB | a block would have held a few hundred of Gatehouse's calls, so tenants that were assured a whole block had to be exempt. Many tenants of under 64 MiB paid nothing either |
| A limit of a thousand such accesses for a message | it failed later steps, which is [bug 3](bug-03-chains-cut-short.md), and then first calls and timers, which is bug 77 |

**Tests.** In `unpaid`: `gas_pays_for_reads_from_the_disk` and `..._by_a_tenant_that_is_assured_a_whole_block`, which count reads and so do not depend on the machine;
`gas_pays_for_the_disk_once_small_tenants_together_outgrow_the_memory`; and `a_large_tenant_pays_nothing_for_rows_that_it_has_used_lately`, in which a twin reads the list anew before each block.

**Cost.** It changes what a block does, and the state has a new table, of at most a million names: 8 MB, or about three times that if blocks add them one at a time. Each access by a large tenant hashes a short key and looks it up. Gatehouse now pays too, 20,000 to 80,000 gas
when it first reaches a row, so blocks hold fewer of its calls while its rows are cold. In the first 10 s of one subnet's sale (`benches/execution.rs`, scale 0.125) a call takes 48,900 gas, against 27,200
without the price. At 7,500 calls a second that is 30% of what blocks of 125 ms hold.

**Limits.** The nodes' caches do not follow the list, but evict by their own clock. A node that has just started, or whose memory has been taken by clients' reads, fetches each tenant's share once more
without being paid. Reads of nonces are not charged, since a liar could replay calls at a tenant's expense. The 6,000 calls of a block bound them.

**Independent attack.** It found no way for two replicas to differ. Names depend only on the trie's contents, and the index in memory is exactly the rows. In `the_price_of_the_disk_is_the_same_whatever_a_replica_has_in_memory`,
one replica has all in memory, and its twin has 16 MiB and reloads the list before each block. They agree through 120 blocks of random reads, writes, deletions and traps, while the tenant crosses its share both ways.
A state of version 5 or 6 has no list and no debts, so every replica begins with none. That was read in the code, and not run with a large tenant.
