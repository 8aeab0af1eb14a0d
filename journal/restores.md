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

A member that is gone for good holds up a whole restore, and so does one that claims to be further than it can show. The operators then delete the file `restored`, which is a decision to give up what that member may have.
`tess_awaits_members` and an alert show the wait. The rule is tested on real processes, and since [bug 1242](bugs/bug-1242-an-older-restore-left-no-mark.md) in the simulator too.
