# Bug 3061: a gate turned its own "Admit" into "Already used"

**Found by** a tester of the pages, in Chromium.

**How it showed.** A code that stayed in the camera was refused after 3.5 s, and every 3 s. And a verdict that came when an outage ended was gone 3 s later, though the ticket was used.

**Cause.** Both counted from the verdict, whatever happened at the gate.

**Fix.** The gate notes each code that is in view, and forgets it once frames have lacked it for 3 s. It counts frames and not time alone, since a slow phone gives few. It keeps every such code, since a printed page shows several in turn.
The last scan is listed once its signal is over, and only a later scan takes verdicts off the list.

**Test.** "a code that stays in the camera is one scan, whose verdict is listed until later scans".

**Cost.** A copy of a code that is shown within 3 s of the first gets no verdict of its own. The signal goes back to "Ready", and never says "Admit" again.
