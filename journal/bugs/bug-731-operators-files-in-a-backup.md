# Bug 731: a refresh deleted an operator's file, or was stopped by one

**How it showed.** The tester of the operator's tools kept `state-2027-01-08.tar.gz` in a backup's folder, and it was deleted. With `SHA256SUMS` there, every refresh called the folder a node's own.

**Cause.** The state took every name that begins `state-` for its own, and the backup took every other name for a log.

**Fix.** The state touches only names that it would write itself, in a node's folder too. A node's folder is told by its log or its version's mark. `tess restore` names the file in its way.

**Test.** `backups::a_refresh_leaves_the_operators_own_files_alone_but_refuses_a_nodes_folder`.

**Cost.** None.
