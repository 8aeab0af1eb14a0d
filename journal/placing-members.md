# Members on a new subnet

**Current.**

**The problem.** A name's hash picked its *home* from [a family's fixed list of subnets](cell-life.md#names). So an added subnet took no member of an existing family, and a hot or full subnet could not be relieved.
An owner should say where new members go, while names still find the old ones, and no name may ever have two cells.

The options were judged by cases, and only the chosen ones were built.

## Finding the old names

| Option | Verdict |
|---|---|
| Change the list | Old names would hash elsewhere, and get a second cell |
| The home stays the directory, and its entry points to the member's subnet | A lookup asks two subnets at most, and there is no limit on changes. But a full subnet still gains a row for each name, creation and deletion need pending states, and any restore of the home loses pointers to living cells |
| **Keep every list. A request visits the name's home in each, oldest first** | Chosen. No subnet holds anything for another. It costs a step for each list, so a family may have 8 |

We had thought that the owner's change must reach the old homes before the new ones create. It need not. A home decides by its own copy whether it is the last, and a copy only grows. So all requests for a name take one path, and only its end creates, whichever subnets have heard.
Clients follow the same path, and do not trust one subnet's copy for the whole of it.

A further list needs no room in the quota of storage, or the full subnet, which is the reason for the change, would refuse it.

## Restores

Three cases give a name two cells or a payment two keys.

**1. The old home is restored to before a deletion,** and the name has since been created on the new subnet. So a name keeps its subnet for good: the row that counts its deleted cells stops a request there.

**2. It is restored to before a creation,** which is then made again on the new subnet. That is one cell, but [a payment's key](bugs/bug-3073-a-cell-with-another-number.md) had the subnet in it. It now has the first home, which the catalog's entry records.
A new family of the same name would count from 1 there again, so a family with several lists cannot be deleted.

**3. It is restored to before the list was added.** Its state is then exactly that of a subnet which was only restarted, and may not even know that the new subnet exists. No rule on the state alone can tell the two apart.

| Option | Verdict |
|---|---|
| Ask the other subnets after every gap in the chain | Each restart would make creations depend on all subnets. And the usual case, a backup from before the second subnet was added, has nobody to ask |
| Let the second cell be created, and repair it at `tess realign` | Both would have run and paid by then |
| Guard only families that were founded as movable | No existing family could use a new subnet |
| Fail requests until the operator speaks | A call that is resent after the restore would get a lasting failure, and one that is signed anew pays under another id |
| **Blocks say how long their maker's disk has followed the chain. While no maker vouches for it, requests for unknown names wait for `tess realign`** | Chosen |

The height, and not a flag, lets the state keep one number in place of a table of disks. A single new disk, or a liar, holds requests only until other makers have vouched. At first one was enough, which was unsound both ways ([bug 4046](bugs/bug-4046-wipes-in-turn-raised-a-suspicion.md)).
The requests wait in the line that already keeps a cell's messages in order. Each block is 8 bytes longer.

**Cost.** A network of one subnet must now run `tess realign` after a restore too. That is the price of "never": that subnet cannot know that it is still the only one. [SECURITY.md](../SECURITY.md#limits) says which ways of going back are not noticed.

An export would carry a home's short copy to a network that suspects nothing, so it refuses while the homes' lists differ.

## Times

Three subnets of four nodes shared four busy cores, in a development build, at a round trip of 30 ms. Each list named another subnet, and the creator was on the first. Medians of 9, in ms; a plain call took 165, or 463 with `tess`.

| Lists | Creating: TypeScript | the bridge | `tess call` | Finding: TypeScript | the bridge, uncached | `tess read` |
|---|---|---|---|---|---|---|
| 1 | 292 | 283 | 592 | 37 | 209 | 419 |
| 2 | 466 | 376 | 879 | 44 | 195 | 392 |
| 3 | 559 | 517 | 905 | 53 | 196 | 380 |

So a list adds about two blocks to a creation, and nothing to a lookup. `tess family` took 1.3 to 1.4 s. The first list's subnets still handle every request, so a family whose *creations* overload one is relieved only of running `init`.

**Tests.** `placing::` on the executor has a control, in which a subnet that is not told of its restore does create the second cell, and random stories of lists that arrive late, deletions and restores on four subnets.
`members_on_an_added_subnet_keep_their_names_and_keys_through_a_restore_an_upgrade_and_a_move` plays all three cases but the first on real processes, and `changes.test.ts` has the TypeScript client.

One run by hand had 180 callers race for names through creators on those three subnets, while the list changed five times, a module of 1.85 MB was deployed, three nodes were paused in turn and two were killed.
Its 4,424 calls made 1,342 names. Each had one cell and one caller who was told that it was new, and no call failed. It had no restore.

**A wrong guess.** We took it that only the tests of outboxes create members after a restore. Six tests of old backups do too, and waited until they ran `tess realign`. An operator will meet the same, and was at first told only by `tess restore` and the asking cell's log.
There is now a gauge, `suspects_restore`, with an alert that waits a minute, since one new disk raises it for a block. `tess status` reads the certified row and not the gauge, so it needs no node's word, and works through gateways.

**What is left.**

- A subnet that is restored from before it joined a family needs the owner's `tess family` again: [bug 3600](bugs/bug-3600-a-restore-from-before-a-family.md).
- A restored subnet whose governors have no delegate must appoint one, as for any `tess realign`.
- A family's ninth list is refused. Lists that no name uses could be dropped only with a record of that on every home.
