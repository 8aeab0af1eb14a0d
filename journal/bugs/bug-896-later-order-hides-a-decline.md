# Bug 896: a later order hid a decline

**Found by** the tester of the box office.

**How it showed.** A seat was declined after a second order had been placed, and vanished without a word.

**Cause.** Only the newest order's decline was shown.

**Fix.** Every decline is shown, with its section and seats.

**Test.** "a decline stays in sight after a later order", in Chromium.

**Cost, and what else was considered.** Old declines stay in the list. A button to dismiss them would need state on each device.
