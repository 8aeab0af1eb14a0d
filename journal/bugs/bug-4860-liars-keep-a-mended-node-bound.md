# Bug 4860: f liars and one flipped bit stop a subnet

**Open.** Found by a second reader of [bug 700's last fix](../checking-a-replay.md#ruling-the-liar-out), which caused it. It has been shown in the simulator alone.

**How it shows.** Four of 13 nodes look sound until node 0 is about to get a block wrong. From then on they vote, but send nothing else. Node 0 repairs its state, and yet nothing was certified in the next minute. No saved reply changes.

**Cause.** The liars made node 0 seem spare, so it signed its wrong header without comparing it. Only a certificate or 2f + 1 denials free it, and the 2f sound nodes can give neither. Before version 20, f + 1 denials did.
No story had shown this, since the liar `Echo` denies truthfully. Liars that repeat the wrong header need not guess when the bit will flip (by reading).

Crashes do the same, and in a wider window than "just as f others stop", which the documents said. With three of 13 long down, nine peers are still a quorum, so one more that stops between its vote and its share is enough.

**Options.** None was built.

| Option | Verdict |
|---|---|
| Free a node on f + 1 denials again | That is bug 700, a wrong answer, which is worse than a stop |
| Every node compares each header with f peers | It closes the window for crashes, at 8.1 trips for a hold where 7.0 are needed now. f liars that repeat the header still get it signed |
| Every node compares with f + 1 peers | One of those is honest, so a single flipped bit would never be signed. It costs that trip too. This is the one to try, with the stories of bare quorums, whose sound nodes must still be able to tell the wrong one that it is wrong |

**The way out.** One liar that is put right, or one absent node that returns, frees the node and loses nothing. [The manual](../../docs/operate/repairs.md#a-replay-that-differs) has that before any disowning.

**Tests.** `f_liars_and_one_flipped_bit_stop_no_subnet` is expected to fail. `that_subnet_goes_on_once_one_liar_is_put_right` takes the way out, and `so_does_one_that_flips_just_as_the_last_of_f_nodes_stops` shows the window.
