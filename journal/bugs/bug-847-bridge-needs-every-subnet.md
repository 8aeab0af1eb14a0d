# Bug 847: a new bridge posted nothing while an unrelated subnet was down

**Found by** the tester of moves and the bridge. With a folder that had never looked the name up, the outbox was not read.

**Cause.** A name is unique only within a subnet, so a look-up wants every subnet's word.

**Fix.** The look-up runs beside the scans. If a subnet is silent, an outbox is served from the one cell of the tenant's that has the name, unless this run or this folder knows of another. Requests by name still get 503: a call to the wrong namesake would be a wrong answer, whereas an entry is something that its own cell has asked to have posted.

**Test:** `bridge::outboxes::a_new_bridge_serves_a_named_outbox_while_another_subnet_is_down`.

**Cost.** If a tenant has two cells of one name and the intended one's subnet is silent, a new bridge serves the other's outbox until that subnet answers.

## The namesake

The cell is now served during such a silence only if a certified state has a nonce of the bridge's key for it. A bridge that has moved to a new machine has one, from its acknowledgements. The test is `a_new_bridge_serves_no_namesake_of_a_cell_on_a_silent_subnet`.

A bridge whose key has never called the cell waits for the subnet, or needs the cell's id. Acknowledging an id that does not exist would show whether the cell trusts the key, but a careless cell might act on it. A key that has called both namesakes still cannot tell them apart.

## A key that has called both

The bridge sees the same there as in the first test above: one cell of that name, which its key has called, and a silent subnet. No rule in the bridge passes both.

| Option, none built | Why not |
|---|---|
| Wait for every subnet | That is this bug again, for every tenant, to guard a setting that the bridge refuses whenever all subnets answer |
| Each subnet records the names on the others | Creating a named cell would need every subnet, and the namesakes that exist have no such record |

## The guess is deleted

The first option was taken after all: a wait is a lesser harm than posting one cell's charges to another's provider. A folder that has looked the name up, or a cell's id, needs no other subnet.
`a_new_bridge_serves_no_namesake_though_its_key_has_called_both` passes, and the first test is now `a_new_bridge_serves_an_outbox_by_its_cells_id_while_another_subnet_is_down`.
