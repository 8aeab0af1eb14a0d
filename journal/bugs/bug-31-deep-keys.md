# Bug 31: one deep key that kept changing kept a node from catching up

**How it showed.** A cell made a path 2,304 levels deep with 330 KB of keys, and rewrote the deepest once a second. With a round trip of 50 ms,
a node that had been away for a minute did not serve within three more.

**Cause.** An outline went down seven levels, so the path took 329 round trips in a row. That outlasted the pin, and in the next every hash on the path was new.

**Fix.** An outline has up to 127 branches, however deep they go, so that path takes 19 round trips. A tenant can still make a path take more, by
giving it bushy siblings, but the source now keeps the state until the download ends (rule J9, and [bug 30](bug-30-downloads-that-never-end.md)).

**Test.** `deep_paths::a_node_catches_up_however_deep_the_key_that_keeps_changing`, in the simulator. The node serves after 2 s.
The first case was run again on four real processes, with a round trip of 30 ms and full blocks, on a machine with four times as many busy threads as cores. The node served within 14 s of being resumed.

**Cost.** An older node would take such an outline for false, so this is a change of the protocol.

**Independent attack.** The reproducer fails on the old code. An outline of the new shape was read for what a liar can make of it: its branches are counted, and so are the donors' nodes that it makes the asker read. Nothing was found.
Several hundred [ordeals](../simulator.md#ordeals) then kept changing a path 400 levels deep, beside late pieces, liars, rot and power cuts. No node waited for that path.
