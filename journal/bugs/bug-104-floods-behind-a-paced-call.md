# Bug 104: one paced call let another tenant's flood go ahead of a cell's own users

The fix for [bug 72](bug-72-forwarded-floods.md) made it, and an attack on that fix found it. It brought [bug 43](bug-43-another-tenants-flood.md) back for any cell that forwards.

**How it showed.** A rival sent a shop's cell 33 calls to forward, and then 500 costly ones. The cell then ran only the rival's calls, and its own user's stayed `Accepted`.

**Cause.** The 33rd was paced, so all the others left rule I5's queue to wait behind it. When it went on they were all ready, and a cell took ready messages before its inbox.

**Fix.** Another tenant's messages that have waited take turns with the inbox (rule Q10). They get one turn in as many as I5 would have given them, rounded to a power of two, and at most every second. The turn follows from the cell's `seq`, so it needs no state.
Clients' calls that wait only for gas go ahead of them.

**Test.** `calls_that_waited_behind_a_paced_one_do_not_keep_the_cells_own_users_waiting`. It also shows that the users do not keep the rival waiting.

**Cost.** Paced calls go on more slowly at a cell that has a backlog.

**Independent attack.** Nothing was found by `messages_that_are_paced_or_held_keep_their_order_and_each_is_answered`, in which two tenants call each other while quotas and storage
change and the operator suspends them, nor by a restore with calls that wait ([bug 74](bug-74-calls-that-wait-for-ever.md)). Those check order, answers and roots. How fairly the turns go was only read.
