# Bug 4043: values of over 8 KiB took a node's memory to six times its budget

**How it showed.** A tester wrote 300 MiB of values of one size, deleted eleven in twelve, and went on to the next size. With a budget of 512 MiB the node kept 3,228.

**The cause.** Only leaves of up to 8 KiB were in slabs, where laps can move them. A larger one that stayed kept its whole page of the allocator.

**The fix** is a second array of slabs, of 256 KiB, for leaves of up to 128 KiB. A cell's values have at most 64. The tester's node then ends with 510 MiB, and peaks at 760.

| Option | Why not |
|---|---|
| Give a freed leaf's pages back at once | Up to two fifths lie in pages that it shares, and each write would fault its pages in again |
| Larger slabs for all | Memory would go back in steps of 16 MiB, and each size would waste eight times as much |

**The test** is `laps_gather_large_leaves_too`.

**The cost.** Such a leaf is copied once more when it is written. We have not measured that.
