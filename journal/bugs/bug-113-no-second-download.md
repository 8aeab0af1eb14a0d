# Bug 113: a node that had once overtaken a download fell behind without beginning another

**How it showed.** In the simulator, a wiped node began a download, got no pieces, and executed its way past that snapshot. It executed more slowly than the subnet. After 200 s it was 1,900 blocks behind, its peers were
offering snapshots and would have served them, and it had asked for none. A subnet that came to need it would have waited for all of those blocks.

**Cause.** Rule J3 had just been changed ([bug 30](bug-30-downloads-that-never-end.md)): once execution has overtaken a download, the next snapshot must be further ahead than that one was. But the lead was measured from where execution
stood when the download began. The empty state is dated 1970, so no snapshot was ever far enough again. One block after a long outage would do the same, by the length of the outage.

**Fix.** The lead that is remembered is at most the age of the overtaken snapshot, which is taken as 20 s and the time spent fetching. The node is no further behind than that, so it fetches again once it has lost ground.

**Test.** `leases::but_it_does_once_it_falls_further_behind_however_far_ahead_the_first_was`. The test of the earlier change, just before it, is unchanged.

**Cost.** A node that overtakes one download and then loses ground may begin another that it overtakes too.

**Independent attack.** Nothing was found. A wiped node whose state's thread was slowed by 1 to 3 s got no pieces for 20 to 110 s, and overtook up to two downloads. In all four runs it had a snapshot within 52 s of the pieces coming again.
