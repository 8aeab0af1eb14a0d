# Bug 734: permits that were put back founded a second chain

**How it showed.** The tester of the operator's tools set up three machines from copies that held `founding.json`, without their volumes, while the fourth was down. They certified that the cell did not exist.

**Cause.** A permit's use is recorded only by its removal, and any quorum of founders began a chain.

**Fix.** Founders follow [rule `start.restored`](restores.md): they begin only once every member has answered, and none has more. So one intact member, even one that is down, keeps the chain.

**Test.** `empty_folders::nodes_whose_permits_are_put_back_wait_for_the_member_that_has_the_chain`. It caught our first try, which wrote the mark and ignored it on an empty disk.
`the_last_intact_node_stops_beside_a_second_chain_and_the_subnet_is_restored_from_it` made its second chain by this very bug. It now also starts the fourth node without its volume, and demands the same.

**Cost.** A new subnet serves only once all of its members have started, not n - f. The simulator's founders still do not wait, since it never puts a permit back.

**What remains.** If every member starts without its data, and over f have their permits back within the week, a second chain begins. Each node then has just the files of its first start, so no rule over their contents can tell.
`a_permit_that_is_put_back_founds_nothing_even_if_no_member_has_its_data` shows it, and is expected to fail. We considered tying a permit to its file's inode and birth time, but the manual has permits copied into containers.
Letting only `tess found` use one would not stop a script that runs it.
