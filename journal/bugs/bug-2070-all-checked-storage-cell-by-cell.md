# Bug 2070: `deploy --all` checked each cell's storage alone

**Who found it.** The tester of the operator's tools, on real processes.

**How it showed.** A conversion made each of four cells 300 KB larger, under a quota of 1 MiB. The check passed, three cells were converted for good, and the fourth was refused.

**Cause.** Each trial is undone before the next, so every cell found the same free storage. So did every step of a large map's trial, which was part of [bug 793](bug-793-all-upgraded-some-cells.md).

**Fix.** The manager's `measure_upgrade` is `check_rows` with a reply that also says what the step would store: second copies, what must be free beside them, and the lasting growth.
`tess` adds those up for each subnet, in the order in which it will upgrade. If any cell would lack room, it changes none, and says how much is missing.

| Option | Why, or why not |
|---|---|
| Try all cells in one journal | They would share one message's gas. |
| Reserve the storage on the replicas | A `tess` that is stopped would leave it reserved. |
| Send each trial what the earlier ones took | Trials could not be pipelined, so each cell would take a block. |
| Put the figures in the reply of `check_rows` | That is a bare key in `/v1`. |
| **A method that reports, and a client that adds** | Chosen. |

**Tests.** `no_cell_is_converted_unless_all_have_room_to_grow` and `no_cell_migrates_unless_all_have_room_for_their_whole_copies`.

**Cost.** One method, and one read of usage on each subnet. `--all` needs replicas of version 15. The sum errs upwards: it counts a handler's log lines even if they would replace older ones, and wants the spare tenth beside the whole copy, though the last turn does without.
Nothing is reserved, so what the tenant stores after the check can still fail an upgrade.
