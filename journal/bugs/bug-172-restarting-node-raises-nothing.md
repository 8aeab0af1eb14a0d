# Bug 172: a node that kept stopping on a full disk raised no alert

**How it showed.** A tester of the operator's tools found it, with a real Prometheus. A node with a full disk was started again 2 s after each exit, as the shipped unit does. It stopped 75 times in 200 s, and `NodeDown` never fired.

**Cause.** The rule needed a minute of failed scrapes in a row, and the node answered some.

**Fix.** It needs a failed scrape in every 20 s, for a minute.

**Test.** The case "so is a node that stops again after each start", which `each_alert_fires_when_it_should_and_not_before` runs, fails without the fix.

**Cost.** One restart raises the alert if it takes over about 45 s, where that was 60.

The same runs showed that `TopMakersFailing` fires for one dead node of four. The manual said that a few dead nodes do not cause it, and has been corrected.

**Independent attack.** In a second tester's rerun the alert fired after 64 s. A node that lived 12 or 25 s between stops still raised none, since most scrapes missed its absence.
So the new alert `NodeRestarting` counts the resets of a counter, and has its case in the same test.

In a third tester's rerun it fired for a node with lives of 12 s.
