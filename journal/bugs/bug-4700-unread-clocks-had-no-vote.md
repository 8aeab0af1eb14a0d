# Bug 4700: three fast clocks of seven moved block time by an hour

**Who found it.** A developer, who traced [seed 170505136](../simulator.md#seed-170505136).

**How it showed.** All seven nodes start. Three have clocks that are an hour fast. Two with true clocks are heard by everyone, but get no message of consensus themselves. A block was dated an hour ahead, and block time cannot go back.
SECURITY.md allows that only to half of the nodes, or if the others are down.

**Cause.** A heartbeat that echoes nothing has no known round trip, and so gives no reading. After a second or two such a peer was taken for dead, though it went on speaking. The median was then of five clocks.

**Fix.** Its heartbeat still shows what its clock had reached at least. That now votes against a median that is over 500 ms ahead of it, and of the time that was last agreed.

| Option | Why not |
|---|---|
| Have the simulator count such a peer as silent | It would excuse the hour |
| Take the heartbeat as a reading | It may have waited out a pause, or be from a fast clock that has since been switched off (bug 190) |
| Let the node's own clock stand in for that peer | A fast node would count itself three times |

**Test.** `nodes_that_run_but_echo_nothing_leave_no_majority_to_fast_clocks`, with 7 and 13 nodes. It fails without the fix.

**Cost.** None. The new vote can only hold the time back, and no further than to what was agreed.
