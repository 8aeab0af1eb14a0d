# Bug 1704: a leaver could not restart while version 13 was still installed

**Found by** the tester of the fix for [bug 1560](bug-1560-leavers-kept-their-shares.md). No release had it.

**Cause.** The older program demands some shares before it hands over to the staged release. Its message advised putting back a copy of those that had just been erased.

**Fix.** The blank share of [bug 1703](bug-1703-a-leaver-forgot-its-addresses.md) is an ordinary file, which that program reads.

**Test.** `leavers_erase_their_shares_but_can_still_be_started_and_can_return` checks that one file remains. Only the tester's script runs version 13 itself. **Cost.** None.
