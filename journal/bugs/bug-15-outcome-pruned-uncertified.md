# Bug 15: an outcome was pruned before it had ever been certified

**How it showed.** Four nodes were down, and the execution of a fifth stood still for 100 s while it went on voting. A call ran just as that
began. Its client never stopped asking, and was at last told only that its nonce was used.

**Cause.** A subnet that finalizes but cannot certify makes empty blocks (rule M4). Those advanced the running time by which outcomes are
pruned (rule O3).

**Fix.** A block with an empty payload adds no running time. Honest nodes vote for a payload only while at most four executed heights lack a
certificate, so only a few blocks, of at most 2 s each, can age an outcome that is not certified. An idle subnet's blocks carry gas, and still count.

**Test.** `an_outcome_is_not_pruned_before_it_has_been_certified` fails without the fix and passes with it.

**Cost.** It changes what a block does. Outcomes and early calls are kept a little longer whenever blocks are empty, which liars can cause in their own turns.

**Independent attack.** Read, with each other use of running time: early calls, the fading of gas, and rule U6. Empty blocks only make those last longer. Nothing was found.
A later attack ran a stall of 400 s with a new call in each second, once with four more nodes restarted every 40 s. The first call's client got its outcome both times.
