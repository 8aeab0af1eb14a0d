# Bug 75: chains that were stuck kept all callers of their cell out

This is partly fixed. The fix for [bug 39](bug-39-undeserved-busy.md) made it.

**How it showed.** A cell's chains went through a healthy subnet to one that was cut off, and took three quarters of a quota. Calls to that cell which needed no other subnet were
turned away as `Overloaded` in 97 of 100 seconds.

**Cause.** Rule Q6 held a cell back for 30 s after its last answer. When that ran out, the first call to the healthy subnet was answered, and began another 30 s.

**Fix.** The 30 s count from when a call last found room. In a rush, waiting makes room all the time. When chains are stuck it makes none, whatever else is answered. A cell's share
(rule Q7) counts as room. A first attempt left that out, and told 489 calls `busy` in `a_long_rush_beside_stuck_chains_is_delayed_and_never_busy`.

**Test.** `nor_is_it_held_back_anew_by_each_answer` fails without the fix and passes with it.

**Cost.** It changes what a block does. A rush that takes over 30 s to fall back to three quarters of a quota is no longer held back.

**What is left.** The first 30 s: `nor_for_longer_than_by_a_subnet_that_it_calls_itself` is expected to fail. The sender cannot tell calls that are stuck beyond a subnet from calls that wait there
in a long inbox. A shorter hold was considered, but would answer `busy` to a rush on a slow cell, and a wrong answer is worse than a delay. The subnet in the middle would have to say which it is.
