# Bug 729: a backup that lost one file passed as an older one

**How it showed.** The tester of the operator's tools removed a refreshed backup's newest manifest. `tess verify` and `tess restore` succeeded, and the subnet had 5 in place of 505.

**Cause.** Manifests take turns between two files, and a finished refresh left the earlier one. Whichever opened was used.

**Fix.** A refresh opens the folder again before it reports success, which removes the earlier manifest and reads the new one back. A damaged checkpoint is passed over only if a refresh was interrupted, which the file
`unfinished-refresh` or an empty manifest shows. Otherwise the backup is refused, and the error says how to take the earlier state on purpose.

**Test.** `backups::a_refreshed_backup_that_loses_any_file_never_passes_for_the_earlier_one`.

**Cost.** A few more syncs for each refresh.

**What remains.** A backup that an older release last refreshed has both manifests until its next refresh. If it loses the newer file altogether, nothing shows that there was one.
