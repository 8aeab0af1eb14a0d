# Bug 111: a row that outgrew 1 MiB stopped its subnet for good

An independent reader found it in the ledger. A survey of every row that routing and execution write found three more.

**How it showed.** Each of 22 tenants had each of the others forward a call to each of 30 subnets that made no blocks. The block that took the paces in flight (rule Q10) past about 12,800
failed with `TooLarge`. Every replica would fail at that block, and again after each restart.

**Cause.** A value of the state has at most 1 MiB, and four kinds of row have an entry for each tenant, or for each combination of tenants with something else. Only their 16-bit numbers bound tenants and subnets.

| Row | Grows with | Too large at about |
|---|---|---|
| the ledger | paces, at 82 bytes; also lines of calls that wait, and subnets | 12,800 paces |
| a mark of outcomes | tenants times authors, at 11 bytes (rule O5) | 1,500 tenants on 64 nodes |
| a stream's lanes | two lanes for each tenant, at 19 bytes | 27,600 tenants |
| a cell's row | other tenants with messages waiting, at 26 bytes; also subnets | 40,300 tenants |

The other rows fit whatever happens. A tenant's usage has 6 bytes for each subnet and 9 for each node, so under 400 KiB. A trickle has an entry for each node. A slice's lanes are no more than its messages,
and a slice, a chunk of outcomes and a list of warm nodes are closed at a fixed size. Messages, nonces, timers, draws, places of calls that wait, a cell's paces, log lines and resident modules have a row each.
The largest of those is a call that carries a module, of 768 KiB.

**Fix.** Those four are written by `Rows::write_long`. The first 1 MiB stays under the row's key, and the rest goes in table 33, from where it is joined when the row is read. A row that fits is stored exactly as before, so old rows are read as they are.
Nothing is refused and no gas changes. None of the four counts as a tenant's storage, or is undone with a failed message. Clients read only the start of a cell's row, which stays where it was.

**Tests.** These fail with `TooLarge` without the fix:

- `a_subnet_goes_on_with_more_paces_in_flight_than_one_value_holds` is the case above, through real calls. Every call gets its answer, and table 33 is empty at the end.
- `a_cell_may_have_messages_waiting_from_every_tenant`, `every_tenant_may_have_messages_in_one_stream` and `a_mark_may_name_every_author_for_many_tenants` drive routing alone.

`a_long_row_reads_back_whole_and_leaves_nothing_behind` tries the sizes on both sides of the limit, and `values_of_the_largest_size_are_downloaded_and_saved` takes full values through a snapshot and a checkpoint. The bug was not run on real processes.

**Cost.** Table 33 is new, and each write of such a row looks its key up once more. A long row is still written whole by each block that touches it, which for the ledger is every block, and no gas is charged for its length.
So very many paces make blocks slower. That was not measured.

**Independent attack.** Nothing was found. The first test now also fetches the state with the long ledger as a snapshot, runs a stray block on it and rolls that back, and that replica must agree on every later block.
By reading, none of the four rows is given to `read_all` or to a stream's witness, prefetching decodes nothing, and both clients decode only the start of a cell's row. No client was run against a row that long.
