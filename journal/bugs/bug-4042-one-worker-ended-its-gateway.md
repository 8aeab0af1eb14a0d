# Bug 4042: one worker that could not be replaced ended its gateway

**How it showed.** A tester killed one of eight workers while no process could be started for 8 s. The gateway exited, and 1,200 pages lost their connections.

**The cause.** It gave up after ten tries, which was meant for a gateway that cannot start workers at all.

**The fix.** It gives up only on a worker that has never run. Others are tried twice a second for ever, and the dials that wait for them are closed, so that their clients get another. `/readyz` fails while no worker runs.

**The test** is `a_worker_that_cannot_be_replaced_for_a_while_leaves_the_others_serving`. It costs a call nothing.
