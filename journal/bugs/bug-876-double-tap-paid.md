# Bug 876: a double tap on a seat paid

**Found by** the tester of the box office. On a phone, the first tap on a seat near the lower edge made Pay appear under the finger. The second, 150 ms later, charged the card.

**Cause.** The button floated over the chart, and worked from the moment that it appeared. Opening a standing section, which closes a chart above it, could also move Pay under the finger.

**Fix.** Pay stands below the chart and never over it. It is dead until its place, its sum and the message that floats over the page have stayed the same for 700 ms. A delay alone would not do, since a floating button also catches a slow tap on the next seat.

**Test.** "Pay never covers a seat, and is dead in the moment in which it appears, moves or changes".

**Cost.** A buyer waits 0.7 s after the last choice, and may have to scroll to Pay.
