# Bug 4785: the folder of `tess up`, put back by `rsync`, counted as restored

**Found by** a tester, on real processes.

**How it showed.** After `rsync -a --delete` had put the whole folder back, a deploy asked for `tess realign`. With `cp` or `tar` it did not.

**Cause.** The launcher excuses its nodes' copies if its own file `born` is a copy. The nodes renew theirs at each start, and the launcher did not. So `rsync` replaced only the nodes'.

**Fix.** The launcher renews its file at each start too. Two launchers may share a folder, so each now reads the time from the file that it has open, and not by the draft's name.

**Test.** `a_network_whose_whole_folder_is_put_back_suspects_no_restore`.

**Cost.** Two syncs at each start.
