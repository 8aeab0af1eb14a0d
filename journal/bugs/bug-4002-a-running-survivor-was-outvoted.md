# Bug 4002: restored nodes outvoted a running survivor

**Who found it.** A tester who followed the manual word for word. Of seven nodes, five were restored, one was gone and one survived. The operator ended the wait for the one that was gone while the five still fetched the survivor's snapshot. They began a second chain, and certified 1 for a counter that was saved as 501.

**Cause.** The only way to end the wait for one member was to delete the file `restored`, which ended it for all.

| Option | Verdict |
|---|---|
| Tell the operator to wait for equal heights first | Advice fixes no loss |
| Without that file, wait only for the members that answer | Old runbooks would work, but a survivor that is down or cut off would still be outvoted |
| A flag of `tess restore` | The operator often learns only later that a member is gone, and that command refuses a folder that has been in use |
| **A file that names the member** | Chosen. It is the same kind of step as before. A name that fits nobody stops the start |

Deleting `restored` now does nothing, since a second mark says the same. The skip over a lost handover had the same fault, in that any quorum was enough once the wait was ended. Its reports now carry the names.

**Cost.** A runbook that deletes `restored` must change. Until then its nodes wait, and log for whom.

**Tests.** The simulator's `survivors::`, with a survivor that is slow, cut off or down, and a new line in `a_member_that_is_gone_for_good_is_left_out_but_none_that_is_further`.
