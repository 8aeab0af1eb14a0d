# Bug 4: one liar made `tess admit` give a tenant back to its former owner

**How it showed.** The operator moved a tenant from a stolen key to a new one, and later ran `tess admit 5 --cells=100`. One replica
showed the tenant's old row while the other twelve could not be reached. The command wrote that row back, and the thief could deploy again.

**Cause.** There were three.
- `admit` read the row, and only then its nonce. So an old row went out with a new nonce.
- The operator's client neither loaded nor saved the heights that it had seen.
- `newest_certificate` settled for one answer if the other replicas failed, though SECURITY.md promised 2f + 1.

**Fix.** A command fixes its nonce before it reads what its call depends on (`Manager::guard_reads`). Its reads are no older than that
nonce, and the call runs only if the nonce is still unused. That is a compare-and-swap on all that the key has done, and needs no fresh
source. `newest_certificate` now fails unless f + 1 replicas answer. We first demanded 2f + 1, but then a client
that could reach only two of four nodes could not call a subnet that was working. For the heights, see
[bug 8](bug-08-reads-go-back.md).

| Command | What it reads before it writes | Now |
|---|---|---|
| `admit`, `up` | the tenant's row | guarded |
| `deploy` of a cell that exists | its module; with `--all`, the cells that run that module | guarded on each subnet, and see the end. "Runs this module already" had the same fault, and now also takes a call |
| `deploy` of a new cell | that its name and number are free | the manager checks both, on its own subnet; for the others see the end |
| `passes` | whether a subnet has admitted the tenant | nothing is written back; see the end |
| `suspend`, `resume` | nothing | |
| `call` | the cell's interface | nothing is written back |

Reading the nonce later proved too little: see [bug 184](bug-184-accepted-but-not-run.md). The guard covers one key's own calls. If a tenant's owner has changed, it does not tell of the former owner's last upgrade.

**Tests.** `a_liar_cannot_make_admit_give_a_tenant_back_to_its_former_owner` and
`a_liar_cannot_make_deploy_say_that_a_cell_runs_a_module_which_was_replaced` run `tess` on a machine that has seen nothing, and whose
only gateway lies. `one_replica_alone_cannot_tell_a_client_where_to_start` is for the third cause.

**Cost.** A client that has verified nothing yet, and so every run of `tess`, fails after its timeout if it can reach fewer than f + 1
replicas. `tess deploy` of an unchanged module makes a call, so it needs the owner's key.

**Independent attack.** `admit`, with or without `--modules`, and `suspend` held, by reading and by the tests above. But a nonce guards only a subnet that is
*called*. Shown an old state of a second subnet, three commands left it alone and exited with 0: `passes` skipped it, `deploy --all` left its
cells on the old module, and `deploy` made a second, empty cell of a name that it already had. Now, before a command leaves a subnet alone, it waits
for a state of it that is as recent by certified time as its own call on another (`Session::catch_up_with`). The machine's date plays no part.
`a_liar_cannot_make_a_command_skip_a_subnet_that_it_should_have_changed` failed on all three. The cost is a wait for one more block, and an error if
that subnet's time stays behind the other's for the whole timeout. A change within the two subnets' difference of clocks can still be missed.

**A bug that the fix made.** At first it also demanded two of three or more gateways. So with two gateways dead or silent and the third honest, every
`tess --via-gateways` failed after its timeout, though one good gateway is promised to be enough. The second witness guarded nothing that the nonce does not, and two
liars could supply it. The client now waits 2 s for a second gateway, and then settles for one. `one_good_gateway_of_three_can_tell_a_client_where_to_start` failed
without that. The cost is that one lying gateway can show a new run of `tess` an old state while the others do not answer, as it could before.

## The difference of clocks

**What was left.** If the second subnet's clocks were ahead, a state from before the tenant's admission or handover passed for a recent one. `passes` and `deploy` then left that subnet alone, and exited with 0.

**Fix.** No times are compared. Where the key is the owner, its own `barrier` proves a height, since no two calls have one salt. Elsewhere it can make no call, so it calls `peer_height` on the subnet that it has already called.
That manager asks its peer through the streams. The answer is a height from after the question, or shows that the subnet still lacks the tenant.

| Option | Verdict |
|---|---|
| Wait out a bound on the difference | Nothing bounds two subnets' clocks against each other |
| Ask 2f + 1 replicas for their height | Their word is not signed, so it proves nothing through a gateway |
| Let any key make a certified call on any subnet | It would be work that no tenant pays for |
| Always ask through the streams | A tenant that is on every subnet would need the streams for no gain |

**Tests.** `fast_clocks_do_not_help_a_liar_to_hide_a_subnets_tenant`, in which the test certifies the old state with a later time, and `a_manager_learns_a_peers_present_height_or_that_it_lacks_the_tenant`.
`a_liar_cannot_make_a_command_skip_a_subnet_that_it_should_have_changed` took any exit with 0 for a skipped subnet. It failed once `passes` learned the true height, and so changed both subnets.
It now shares the new test's body, and demands that `passes` has changed both. The namesake must still be refused, and `--all` must upgrade both cells, or fail and leave both to an honest run.

**Cost.** One round trip between subnets. For a tenant that some subnet lacks, `passes`, `deploy --all` and the deployment of a new cell now need the streams to that subnet. So they fail between a restore and its `tess realign`,
or while the called subnet has missed the order that adds the other. `passes` has by then acted where it could. In return, no command of these waits for a subnet whose clocks are behind.
