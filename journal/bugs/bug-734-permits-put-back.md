# Bug 734: permits that were put back founded a second chain

**How it showed.** The tester of the operator's tools set up three machines from copies that held `founding.json`, without their volumes, while the fourth was down. They certified that the cell did not exist.

**Cause.** A permit's use is recorded only by its removal, and any quorum of founders began a chain.

**Fix.** Founders follow [rule `start.restored`](../restores.md): they begin only once every member has answered, and none has more. So one intact member, even one that is down, keeps the chain.

**Test.** `empty_folders::nodes_whose_permits_are_put_back_wait_for_the_member_that_has_the_chain`. It caught our first try, which wrote the mark and ignored it on an empty disk.
`the_last_intact_node_stops_beside_a_second_chain_and_the_subnet_is_restored_from_it` made its second chain by this very bug. It now also starts the fourth node without its volume, and demands the same.

**Cost.** A new subnet serves only once all of its members have started, not n - f. The simulator's founders still do not wait, since it never puts a permit back.

**What remains.** If every member starts without its data, and over f have their permits back within the week, a second chain begins. Each node then has just the files of its first start, so no rule over their contents can tell.
`a_permit_that_is_put_back_founds_nothing_even_if_no_member_has_its_data` shows it, and is expected to fail. We considered tying a permit to its file's inode and birth time, but the manual has permits copied into containers.
Letting only `tess found` use one would not stop a script that runs it.

## The second fix

"Just the files of its first start" was true only because we deleted the evidence. A permit is now renamed to `founding.used`, and one that equals that file is ignored. That covers whatever puts the permit back beside an identity that has stayed.
The rename needs no more rights than the removal did, and is as atomic. The test above now passes, and `put_back_permits` also removes the new file, so that its two tests still have live permits.

**What remains now.** Every member goes back whole to an image from before its first start, within the week, or keeps its identity in a folder that lasts no longer than its data. No fix is possible there: files, peers and clock are all as at a late first start, which must found.
`a_machine_that_goes_back_to_before_its_first_start_founds_nothing` is expected to fail.

## The third fix

"No fix is possible" held only while founding was unattended. Files, peers and clock are the same at both starts, so the difference must come from outside: a person, or a folder that remembers the chain.
Each founder without a block now shows a number of its present run, and waits until a governor has signed it (rule `start.begin`).

| Choice | Other options, and why not |
|---|---|
| The word is kept in memory | A mark on the disk would be in the next image |
| It is an ordinary signed call, which the replica takes itself, and the number is a metric of the status | A new request would need every gateway and client to know it. The admin port is off by default, and not open to governors |
| The number is a hash of a secret and the time of the start | The core has no randomness, and the number need only differ from run to run |
| A founder that has a notarized block needs no word | Otherwise a power cut just after the first block would need the governor again |
| An added subnet takes a founding subnet's proof of the governors | The network file's operator may have retired. The published joining key would let anyone begin it. Another added subnet's rows name that key until it has joined |
| `tess admit --owner` signs if its folder has never seen the subnet, so the old guide still works | With only `tess begin`, a lost folder could never sign by accident, but every written procedure would break |
| `submit` signs only while the subnet is not yet listed | An old order that is submitted again must begin nothing |
| A launcher gives the word in its nodes' environment, until it has seen them serve | A launcher on another host has no governor's key. Older releases refuse an unknown field in their orders, and ignore a variable |

**Test.** `a_machine_that_goes_back_to_before_its_first_start_founds_nothing` now passes. `founders_begin_only_on_a_governors_word_for_their_present_run` rewinds four nodes, and tries the earlier word, a stranger's, a forged one, `tess admit` and `tess begin`.

**Cost.** One command at a founding. A script that waits for `/readyz` before its first command must run it first.

**What remains.** If the governor's folder goes back with all the nodes, nothing anywhere has seen the chain. The governor's own command then begins another, and says so.

## The fourth fix

That argument holds for `tess begin`, which asks for just this. A script that only admits a tenant has asked for no new chain.

| Option | Verdict |
|---|---|
| `tess admit` never gives the word | It ends the case. But every script that founds a network and then admits its first tenant would stop, which the manual has promised to work |
| Go by the age of the governor's files | A folder that is filled from a store of secrets is always new |
| **It gives the word only while over f founders' permits are under an hour old** | Chosen. Such scripts run within minutes of their ceremony. A permit lasts a week, so the time in which this can happen is 168 times shorter |

**Tests.** `admitting_a_tenant_begins_no_chain_an_hour_after_the_ceremony`. `admitting_a_tenant_begins_no_chain_within_that_hour` is expected to fail.

**Cost.** One metric. A network that is started over an hour after its ceremony needs `tess begin`, as its manual says.

## The fifth fix

A folder that is a copy cannot vouch that it has never seen the subnet. `tess keygen --operator` now leaves a file by which [a copy is known](bug-4003-a-copied-folder-gave-a-name-two-cells.md#the-second-fix), and `tess admit` gives no word from one.
The nodes' folders cannot be judged so, since the manual has permits copied into containers. A folder that has only the key, as from a store of secrets, is treated as before.

**Test.** `admitting_a_tenant_begins_no_chain_from_a_folder_that_was_put_back_by_copy`.

**What remains** takes a snapshot of the governor's disk, or a copy of its key without that file. Then files, their times, peers and clock are all as at a first start, and `admitting_a_tenant_begins_no_chain_within_that_hour` plays just the steps that the manual says begin a chain.
So only withdrawing that from the manual ends the bug, and every script that founds a network that way would stop.

## The sixth fix

We withdrew it. `tess admit` gives no word, and says at once that a new network needs `tess begin`. That deleted the last two fixes: the hour's rule, its metric, and the file beside the governor's key.
Each had only narrowed the case, and a script that breaks on its first run, with the command to add, costs less than one that can begin an empty chain.

`tess govern submit` still gives the word for an order that adds a subnet, and only while no subnet lists that. Like `tess begin`, such an order asks for a new chain and for nothing else.

**Test.** `admitting_a_tenant_begins_no_chain_and_says_what_does` replaces the three above, and plays the case that was expected to fail.

**Cost.** A script that founds a network needs one more line.
