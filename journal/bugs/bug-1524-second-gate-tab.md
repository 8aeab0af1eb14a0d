# Bug 1524: a gate's second tab used up a ticket and showed nothing

**Found by** the tester of the clients and connectors.

**How it showed.** A scan was left waiting in a tab that was then closed. The other tab's next scan sent it, and its holder was told "Already used".

**Cause.** Tabs share their stored calls, and a page took those up only when it opened.

**Fix.** It takes them up before each scan too, unless it follows that code already.

**Test.** "a scan that a closed tab has left shows its verdict in the tab that sends it", in Chromium.

**Cost, and what else was considered.** If both tabs are open, both list such a scan. Allowing one tab only would let a paused one shut the gate.
