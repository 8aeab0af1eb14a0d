# Bug 4722: the reload after a restore wiped a scan's verdict

**Found by** a tester, once, in Chromium.

**How it showed.** A scan had waited through the outage. After the restore the gate showed "Ready" and listed no scan, though the ticket was now used. A buyer's Pay that placed no order left no message.

**Cause.** Such requests end when the subnet comes back, and that is also when the page notices the restore and reloads. A reload takes up only the calls that have no verdict yet.

**Fix.** As the page goes, it keeps its results in `sessionStorage`, and the notice of the restore repeats them. A buyer's page keeps only refusals and unknown outcomes, since the restore may have lost a success.

**Rejected.** Putting the reload off until the results have been read. Nobody may be looking, and the page cannot read the chain until it reloads.

**Test.** "the notice repeats the results that its reload has wiped".

**Cost.** None.
