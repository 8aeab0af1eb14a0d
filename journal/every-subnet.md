# Proving that no subnet was left out

**Current.**

## The problem

Commands and lookups took the subnets that they happened to know for the network, and silence for absence (bugs 755, 757, 830, 831, 843 and 1023). These options were reasoned about, and only the last was built.

| Option | |
|---|---|
| Fail if the look at the start of a run fails | A call to one cell would need other subnets, and a bridge would still look only once |
| Believe the first list | A subnet that missed the order proves a short one honestly |
| Read all lists, and then act | A dead subnet would hold up a suspension for a whole timeout |
| **Act on each subnet while reading its list, and start on a new one as soon as any lists it** | `ConnectionPool::on_every_subnet`. With a step that does nothing, it is the previous option, which steps that cannot be undone use |

It gives a stream, so a lookup can stop at the first subnet that has a family, and only "none" waits for all.

The list is read again after the step. A gateway can show a new client an old list, but the step's call shows the present height, and the second read is no older. A command that only reads has no such anchor.
The same read gives the epoch. If that is news, the quorum that showed the height may have been of leavers, so it is asked again.

`tess status` has its own loop over the same read, since it must show a dead subnet within seconds.
