# Bug 1703: a leaver that was no founder restarted on the founder's addresses

**Found by** the tester of the fix for [bug 1560](bug-1560-leavers-kept-their-shares.md). No release had it.

**Cause.** A newcomer's own addresses were only in the roster beside its shares, which a leaver now erased. Our test's leaver was a founder, whose addresses are in the network file.

**Fix.** Before it erases anything, a leaver saves a blank share with the last roster that named it. That replaces the identity which a start used to make up for a node without shares.

**Test.** `leavers_erase_their_shares_but_can_still_be_started_and_can_return`. **Cost.** A leaver's key folder still has one file of shares, which signs for nothing.
