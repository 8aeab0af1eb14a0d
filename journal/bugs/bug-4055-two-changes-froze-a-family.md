# Bug 4055: two runs of `tess family` at once left a family that could never change

**Found by** a tester, with the tenant's key on two machines.

**How it showed.** Each run named another new subnet. Both failed, and the subnets kept different lists. Every later `tess family` refused.

**Cause.** A run gives its list to its own new homes first, since they must be ready before requests come. That is before the subnet which decides the race, and no list can be taken back.

**Fix.** Both runs sign with one key, so its nonces can exclude one, as two flags do in Dekker's algorithm. A run that adds a list fixes the nonce of its first change. It then uses up a nonce on every other subnet, and reads the copies again. If neither run saw the other's list and both changes were taken, each would have used up its nonce before the other fixed its own, which cannot be. The two steps are different calls, since two runs that sign the same bytes share a nonce.

| Option | Why not |
|---|---|
| Give the list to the deciding subnet first | It would pass requests to a home that lacks the family, for good if the run is killed |
| Let a new home without members replace its list | A loser could replace the winner's there, just before requests come |
| A new method that reserves the list on one subnet | It needs a row, and a way to give up a reservation |

**Test.** `two_changes_of_a_familys_subnets_at_once_leave_it_with_one_history`.

**Cost.** One more call and read on each subnet, when a list is added. That call also waits for upgrades that are copying maps on one subnet. Both runs may fail, with nothing changed. An order that races with the delegate's run is not excluded, and a family that is frozen already stays so.
