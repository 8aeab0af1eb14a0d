# Bug 4000: a subnet that was restored from before a handover stopped for good

**Who found it.** The tester of the operator's tools, by the manual's own steps. One of two subnets was restored from a backup and safe copies that were both older than an upgrade. It served, was realigned, and saved calls. The first call between the subnets stopped it. A further restore gave 5 where 4,005 had been certified.

**Cause.** Nothing that the nodes had showed the later epoch, so they went on in the old one. The other subnet showed them the lost chain's proof when a link was first dialled, and they entered that epoch without looking at their own chain. No skip leads from a state that is past the handover.

[Bug 4001](bug-4001-a-stranger-stopped-a-restored-network.md) has the refusal of such a proof. That alone would keep the calls, but the other subnet would never hear them, since it believes only the newest epoch's keys.

| Option | Verdict |
|---|---|
| Have the manual renew the safe copies after an upgrade | Done, but advice fixes no loss |
| `tess restore` asks the other subnets, and fails if none answers | A restore of the whole network would always need a flag to overrule that, so the flag would be in every runbook. The simulator could not play it either |
| Let the other subnets go back an epoch | Stolen shares of an old epoch could then forge messages for ever |
| **The restored nodes ask, before their first block** | Chosen, as rule `start.other-subnets`. It is the wait for the members, with a longer list. Subnets that are restored together answer each other |

It takes n - f answers of every other subnet. One honest answer is not enough, since that node may lag, and one subnet is not, since it may have been restored too.

**If the shares of that epoch are lost,** the nodes do not enter it, and say so. The operator names the other subnets as not to be waited for, and then renews the shares under a higher order. The other subnets take that proof, and hear the subnet again.

**Cost.** A restored subnet does not serve while another subnet is down, unless the operator names that one. Learning of an epoch in this way takes 3 s more. There is no new message: a node that has no proof of a subnet's epoch now says so.

**Tests.** The simulator's `lost_epochs::`, with the other subnet up and down. On real processes, `a_subnet_without_the_shares_of_the_epoch_that_another_knows_waits_and_is_heard_again_after_a_resharing` plays the manual's steps.

**What is left.** The nodes cannot ask a subnet that was added after both the backup and the safe copies. It hears them after a resharing, and nothing is lost.
