# Bug 4044: a node with a store of version 15 or 16 fetched a snapshot for ever

**Found by** a tester, who kept a node down during the upgrade, and changed scattered rows meanwhile.

**How it showed.** The node never served, though the subnet was idle. For 1.5 MiB of changes it fetched up to 1,009 MiB in a minute.

**Cause.** It is the comparison of [bug 4006](bug-4006-deep-keys-made-a-download-endless.md). A subtree of the old format counted as no bytes, so the partial trie seemed to hold only the changed leaves.
The outlines that find those are over four times as large, so the download started again. A node that waits for a snapshot converts nothing, so each try ended alike.

**Fix.** Bytes for the present root no longer count. And a partial trie that has any node of the old format counts as having all that the old store has, so that a download whose target moves is not thrown away either.

**Test.** `a_download_beside_a_store_of_the_old_format_ends_whether_or_not_its_target_moves`.

**Cost.** Beside an old store, a download that cannot keep up may fetch four times that store more before it starts again.
