# Bug 1110: a node's data folder passed for a backup

**How it showed.** A reading of the code found that `tess verify` and `tess restore` took a node's own folder, and succeeded with a state that lacked the calls in its log.

**Cause.** Both read only the checkpoint.

**Fix.** They refuse a folder with a log. Version 1's are still taken, since [that is their way](../local-upgrades.md) to a later version.

**Test.** `backups::a_nodes_data_folder_does_not_pass_for_a_backup`.

**Cost.** None.
