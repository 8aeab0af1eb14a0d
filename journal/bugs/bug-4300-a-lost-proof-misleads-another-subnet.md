# Bug 4300: the proof of a lost epoch can mislead another subnet (open)

**Who found it.** The author of [bug 4001](bug-4001-a-stranger-stopped-a-restored-network.md)'s fix, by reading, and then in the simulator.

**How it shows.** Several subnets are restored from backups and safe copies that are all older than a handover, so they go on in the old epoch. Someone then shows one subnet's lost proof to another. That one believes only the later epoch's keys from then on, and hears no more messages from the first.
Both go on serving, and no message is lost. They cross again once the first subnet has renewed its shares, which the steps of a restore now ask for anyway. From then on the proof is no news to anyone.

**Cause.** Only a subnet's own nodes have the blocks that contradict the proof.

| Option | Why not |
|---|---|
| Believe the old epoch again if its members say so | Those keys may have been stolen, which is why they were replaced |
| Take a proof only from the subnet's own members | A subnet that has missed several handovers can link to none of them |
| First ask the members of the old epoch, and refuse the proof while they deny it | Leavers could then keep a subnet from ever learning of a true handover. And the proof would still be taken while they are down |
| Go back on a certificate that contradicts the proof | The likely fix. It must be later than the handover and show the old epoch's row, so it needs a witness, and an exchange whose form is frozen would have to carry it |

**Test.** The simulator's `a_lost_chains_proof_misleads_no_other_subnet` is expected to fail.
