# Bug 1111: the mark of a used permit would have stopped an upgrade too

**How it showed.** By reading, while fixing [bug 1240](bug-1240-a-stale-mark-stopped-an-upgrade.md). It was not shown on real processes.

**Cause.** The new `tess found` writes `permitted`, which a node of version 13 leaves in place. After the upgrade, such nodes would wait for every member.

**Fix, test and cost.** Those of bug 1240, which cover both marks.
