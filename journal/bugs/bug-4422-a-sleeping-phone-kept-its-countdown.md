# Bug 4422: a phone that had slept kept its old countdown

**Found by** a tester, by reading.

**Cause.** Sleep stops the monotonic clock, and with it a resting page's countdown and the timer of its next poll. In a large sale that poll is up to 75 s away, so a buyer whose turn had come was told to wait.

**Fix.** When the page is touched or comes into view, it polls at once if the date has gained 2 s on the monotonic clock. The proof puts its clock right.

**Rejected.** Polling at every touch, since a million waiting buyers tap.

**Test.** "a page that rests asks for the event at once when its device wakes".

**Cost.** One cached request for each waking.
