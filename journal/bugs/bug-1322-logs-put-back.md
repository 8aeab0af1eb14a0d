# Bug 1322: a subnet whose lost logs were put back never served again

**Who found it.** The tester of the fix for [bug 705](bug-705-missing-logs.md), on four real nodes.

**How it showed.** All nodes started without their logs, and said to put them back. The operator did, and all stayed behind.

**Cause.** A lost log left the mark `joining`, as an empty disk does. Only peers' reports clear that, and no marked node reports.

**Fix.** A lost log has its own mark, `lost-its-log`. A start clears it if the log holds a signed header at or above the checkpoint. A node signs none until it has passed
the rounds that a quorum reported, so such a log is either the old one or has made up for it.

| Other option | Why not |
|---|---|
| No lasting mark, or one that any record clears | A joining node logs what it fetches, perhaps from one peer that lags |
| Tell the operator to remove the mark | Nothing would check that the log is back |
| A first record that marks the new log | It needs a new format, and can be pruned |

**Test.** The simulator's `a_subnet_goes_on_once_its_lost_logs_are_put_back`, with one node and four, and with young and pruned logs.

**Cost and limits.** One empty file. A node that had signed nothing since its checkpoint still joins through its peers. A log that comes back without its newest segments may pass for an old disk, as in bug 705.
