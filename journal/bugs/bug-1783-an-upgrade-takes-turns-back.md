# Bug 1783: a deploy that upgraded an event and slowed its queue took turns back

**Found by** the tester of the fixes to the box office and the bridge.

**How it showed.** A buyer who had bought was told "Your turn has not come yet."

**Cause.** `deploy` amends before it installs, so version 13's module took the new pace, without the fix of 892.

**Fix.** In an upgrade it amends with the earlier pace, installs, and amends again if the pace differs. A deploy that is repeated after a failure finds the old pace, and changes it.

**Test.** `earlier-event.test.ts` now lowers the pace in its upgrade, and requires that the time from which turns count has moved.

**Cost, and what else was considered.** One more call. Installing first would upgrade an event whose new terms are then refused.
