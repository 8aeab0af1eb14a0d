# Bug 73: a call that needed room towards two subnets was overtaken for as long as a rush lasted

The fix for [bug 39](bug-39-undeserved-busy.md) made it, and an attack on that fix found it.

**How it showed.** A cell's clients kept its room towards two subnets in use. A call that sent to both stayed `Accepted`, while the calls that came after it were served.

**Cause.** A call waits in one line at a time. When its turn came towards one subnet it found the other's place taken, and joined that line. The place that it had left went to the next call, and so on for ever.

**Fix.** Once a call's turn has come in two lines, it keeps only to the quotas, and not to the reserves or the order (rule Q6). Holding its place in the first line would have made calls to a healthy subnet wait for a stuck one.

**Test.** `a_call_that_needs_two_subnets_is_not_overtaken_for_ever`.

**Cost.** A byte for each call that waits, and such calls can use the reserves. They can still be overtaken where a quota is too small to have a reserve, and so can a call that needs more than a quarter
of its tenant's quota at once, beside another cell's rush. The limit of [bug 74](bug-74-calls-that-wait-for-ever.md) ends those waits.

**Independent attack.** Nothing was found by `messages_that_are_paced_or_held_keep_their_order_and_each_is_answered`, in which two tenants call each other while quotas and storage
change and the operator suspends them, nor by a restore with calls that wait ([bug 74](bug-74-calls-that-wait-for-ever.md)). Those check order, answers and roots. How fairly the turns go was only read.
