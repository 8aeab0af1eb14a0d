# Bug 1040: `tess realign` freed messages that the peer never got

**How it showed.** The tester of epochs restored a subnet, sent six messages, and went back to a disk that had turned up. Two payments that this disk had accepted never ran.

**Cause.** `realign` took every slice with a stamp below the peer's last for delivered. That stamp was of the other history, and later than all of this one's.

**Fix.** Each subnet notes the gaps of 2 s or more between the stamps that it takes from a peer. Two chains never grow at once, so the slices that only one has are dated in such a gap. `realign` needs a proof of that row too, and sends them.

**Test.** `restores::a_subnet_that_goes_back_to_a_disk_of_another_history_delivers_all_that_the_peer_lacks`, in execution. Tests that build a proof for `realign` now prove both rows, and demand the same.

**Cost.** Up to 4 KB of state for each peer, rewritten and charged as gas when a slice follows a pause of 2 s. A busy stream pays nothing. It changes the protocol, and `realign` needs the new `tess`.

**Considered.** The subnet's own gaps do not help: an ordinary restore leaves the same gap, and there the slices were delivered. Sending all of them again would run messages twice after every ordinary restore.

**What remains.** Gaps are noted from version 14 on, and only 256 are kept, the long and the recent ones.
