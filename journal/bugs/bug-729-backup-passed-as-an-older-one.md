# Bug 729: a backup that lost one file passed as an older one

**How it showed.** The tester of the operator's tools removed a refreshed backup's newest manifest. `tess verify` and `tess restore` succeeded, and the subnet had 5 in place of 505.

**Cause.** Manifests take turns between two files, and a finished refresh left the earlier one. Whichever opened was used.

**Fix.** A refresh opens the folder again before it reports success, which removes the earlier manifest and reads the new one back. A damaged checkpoint is passed over only if a refresh was interrupted, which the file
`unfinished-refresh` or an empty manifest shows. Otherwise the backup is refused, and the error says how to take the earlier state on purpose.

**Test.** `backups::a_refreshed_backup_that_loses_any_file_never_passes_for_the_earlier_one`.

**Cost.** A few more syncs for each refresh.

**What remains.** A backup that an older release last refreshed has both manifests until its next refresh. If it loses the newer file altogether, nothing shows that there was one.

## The second fix

"Nothing shows that there was one" was wrong. A refresh always writes records, at least the last block's row, and the older manifest does not count them: they are in a segment numbered past its last, or past the length that it gives one.
`segment_past_manifest` finds such bytes, and the backup is then damaged. Only the mark `state-refresh-unfinished` excuses them, which is also the way to take the earlier state on purpose.

- The same check closes a second case. An empty manifest counted as the sign of an interrupted refresh, so a newer manifest that was truncated passed with a warning.
- A refresh must look before it opens the state, since opening deletes the segments that no manifest names. They are useless without the manifest, but that may yet be found.

**Test.** The same test now also puts the earlier manifest back and removes the tip, as version 13 left a backup. It then removes and empties each file.

**Cost.** A backup whose refresh by version 13 was killed looks the same, and needs that empty file. The error says so.

**What remains.** A backup that loses the newer manifest and every byte of the refresh is the earlier backup, byte for byte.
