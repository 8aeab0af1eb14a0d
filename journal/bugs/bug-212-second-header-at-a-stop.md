# Bug 212: a node that is rewound at an upgrade's stop can sign a second header there

**How it showed.** The simulator found it, in seed 160003488 at d686b7f, one of 4,000. A node that was rigged to miscompute signed a wrong root. Its disk was then rewound, and it was given a stop that fell on that height.
It executed the block again, rightly, and signed that header too. No second certificate was made. A node is to sign one header at each height, even across restarts (X24).

**Cause.** The block at a stop has no successor to be certified through. So rule S9 signs its header whatever the peers report, and only the node's own disk says whether it has signed another.

**Why it stayed open.** At first we found no fix that keeps rule S9's purpose, and built none. To a node with an old disk, the history in which it has signed looks the same as the one in which it has not, and there a bare quorum needs its share.
It could withhold that share and wait for the operator to move the stop, but any restarted node would have to, since none knows that its disk is old. That is [bug 26](bug-26-upgrade-stop.md) again.
[The design](../../docs/design/epochs.md) already counts such a node among the f for that height. The two headers differ only if the node has also computed wrongly, and two certificates would take f + 1 nodes that do so or lie.

**Fix.** The fix for [bug 360](bug-360-wrong-share-for-a-last-block.md) needs no memory, and we had applied it only to an epoch's last block. Now the header of every stop is compared unsigned, and signed once a quorum has computed
the same. A node that is wrong therefore signs nothing. That removed a branch, and costs a stop one trip.

**Test.** `a_node_that_was_wrong_at_the_stop_signs_no_second_header_after_a_rewind`, which had been an expected failure.
