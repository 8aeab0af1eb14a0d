# One pacemaker and one flow control

**Current.**

**The problem.** Each bug about timers or backlogs had got its own rule, wherever it showed. A round's waits were worked out in four files from two
tables of the same heartbeats. Seven inputs could slow or stop execution, five of them through setters on the type that also stored the blocks. A change
to either had to be made without seeing the whole.

**The pacemaker** (`crates/consensus/src/pacemaker.rs`) has every wait of a round. It sees no block and no vote: only heartbeats, syncs, and how many rounds are unfinalized.
We had hoped to replace its rules by one backoff. Bugs [20](bugs/bug-20-false-distances.md) and 23 are the stories in which a plain backoff fails, so the rules moved as they were.
The smoothed round trip and the lag now share a row, but remain two measures: the first must forget a pause, and the second must follow a slow disk at once.

**Flow control** (`crates/replica/src/flow_control.rs`) has every bound between two stages of a block, in one table at its head. `BlockStore` only stores blocks and hands them over.
Room for payloads is now one height, worked out once in each poll, where each question of consensus used to search the blocks.

The plan was one rule for all gaps: a full gap withholds votes for payloads, and a filling one lowers admission. That was not built. Withholding votes does not stop a node that
the subnet goes on without, and it is that node's memory which H6, H10 and H11 protect. So those must stop its execution or its reading, and stay separate rows.

**How we know that nothing changed.** The simulator prints a digest of every message and its time. For seeds 7000 to 7039 it was the same before, after the pacemaker, and after
flow control. Neither change was meant to be quicker, and neither was timed.
