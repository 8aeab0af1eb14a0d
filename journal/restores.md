# When restored nodes may serve

**Current.**

## The problem

A quorum of restored nodes began a chain from the backup, even beside a member that had later calls ([bug 732](bugs/bug-732-restored-nodes-outvoted-a-survivor.md)).

## Options

| Option | Why not |
|---|---|
| Advise backing up the survivor first | advice fixes no loss |
| Treat a restored folder as an empty one, unless a flag says that all disks are lost | every whole restore would need the flag, so it would be in every runbook. Beside one survivor the nodes would wait for ever |
| Have `tess restore` ask the members | it misses a survivor that is down or cut off just then |
| **Report to peers only after catching up with over f that report, or with every member** | chosen, as rule `start.restored` |

The chosen rule needs no new message, since each answer to a starting node already says where its sender is. Beside one survivor, the restored nodes fetch its chain and lose nothing. If all were restored, they start as soon as all run.

## The price

A member that is gone for good holds up a whole restore, and so does one that claims to be further than it can show. The operators then name that member as gone, which is a decision to give up what it may have. At first they deleted the file `restored`, which gave up every member's calls ([bug 4002](bugs/bug-4002-a-running-survivor-was-outvoted.md)).
`tess_awaits_members` and an alert show the wait. The rule is tested on real processes, and since [bug 1242](bugs/bug-1242-an-older-restore-left-no-mark.md) in the simulator too.

## The same wait, for more

Three later bugs each seemed to need a mechanism of their own, and were ended by this wait, since it is the one moment at which a node knows that it may be about to fork the chain. Each page has its options.

- The other subnets are on the list of those that must answer ([bug 4000](bugs/bug-4000-a-lost-epoch-stopped-a-subnet.md)).
- The wait does not end while a proof of a later epoch is pending ([bug 4001](bugs/bug-4001-a-stranger-stopped-a-restored-network.md)).
- Its answers carry each peer's first height, so the way in which it ends decides whether the node vouches for the chain ([bug 4046](bugs/bug-4046-wipes-in-turn-raised-a-suspicion.md)).

With these rules taken out again, 8 of the simulator's 11 stories in `lost_epochs::`, `survivors::` and `suspicion::` failed, and all 6 of the executor's `suspicion::`. The other three are of an open bug, of the cost, and of a mark that was left in.
