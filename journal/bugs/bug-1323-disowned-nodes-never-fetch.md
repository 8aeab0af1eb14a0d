# Bug 1323: the last resort for a replay that differs left a young subnet stopped

**Who found it.** The tester of the fix for [bug 700](bug-700-replay-reverses-a-call.md), on four real nodes.

**How it showed.** All nodes replayed differently, and one had a later checkpoint. The operator disowned their headers, but the others never got that checkpoint.

**Cause.** Its certificate contradicted them, so they forgot their states to fetch it. Their logs reached back to genesis, so the same wrong replay overtook the download and cancelled it. Nothing began another.

**Fix (rule `headers.wrong`).** A node remembers the certified height that even this replay got wrong. Once a peer offers a snapshot with a genuine certificate of that height or above,
the node forgets its state again, executes nothing, and takes no lower snapshot.

Reading the code showed a second way to the same end: the unsigned roots of the contradicted peers could outvote the one node with the checkpoint, which would then forget it.
Except at a stop, a rival root now outvotes a node only if somebody has signed it. No test isolates that part.

| Other option | Why not |
|---|---|
| Never replay after forgetting a state | A replay from genesis may be the only cure when no peer has a snapshot, and the peers need its roots to raise their alarms |
| Keep the download when a wrong replay passes it | A quick replay ends before any download begins |

**Test.** The simulator's `nodes_that_disown_their_headers_fetch_a_peers_later_checkpoint`.

**Cost and limits.** Nothing for a sound node. A liar can offer a snapshot and withhold it. The node, which could sign nothing anyway, then shows no more roots until another peer offers one, or it restarts.
