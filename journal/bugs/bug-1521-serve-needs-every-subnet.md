# Bug 1521: `gatehouse serve` could not start while an unrelated subnet was down

**Found by** the tester of the clients and connectors.

**How it showed.** A restart during that outage stopped the sale. `forget` failed too.

**Cause.** Both found the event by listing the cells of every subnet.

**Fix.** They read the event by its name, which the folder knows, and list only its subnet.

**Test.** "an event is found without a word from other subnets", with a stand-in for `tess`.

**Cost, and what else was considered.** None. `deploy` still needs every subnet, since it requires passes on all of them.
