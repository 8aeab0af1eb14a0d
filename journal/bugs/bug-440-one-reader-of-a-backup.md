# Bug 440: only one node at a time could be restored from a backup

**How it showed.** `drill changes` restored five lost machines from one backup at once. Only one got its data, and the subnet stayed without a quorum.

**Cause.** Readers took the folder's lock exclusively, as writers do.

**Fix.** Readers share it. A refresh of the backup, or a running node, still excludes them.

**Test.** The drill's `lost-machines`.
