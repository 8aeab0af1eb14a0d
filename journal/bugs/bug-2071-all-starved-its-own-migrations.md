# Bug 2071: `deploy --all` began every migration at once, and all failed

**Who found it.** The tester of the operator's tools, on real processes.

**How it showed.** Eight cells used 79% of the quota, which left room for one second copy. Four runs of `--all` upgraded none. One cell at a time worked.

**Cause.** The upgrades were pipelined, and a tenant's migrations take turns. So all copies grew together until the storage was gone.

**Fix.** `tess` splits the cells into batches by [what the check has measured](bug-2070-all-checked-storage-cell-by-cell.md). A batch is one cell, or as many as fit in half of the free storage, and the next begins when its old copies have been freed.
The check too waits for copies that are being freed, so a second run does not count what the first has left.

| Option | Why, or why not |
|---|---|
| Always one cell at a time | Each takes at least three blocks, however small its map, and a tenant may have 100,000. |
| Have the replicas finish one migration before the next | A map that is rewritten too fast to end would hold up all others, whose marks take storage meanwhile. |
| **Batches that fit** | Chosen. The other half is for the tenant's calls, and their marks. |

**Test.** `migrations_follow_one_another_if_there_is_room_for_only_one_copy`.

**Cost.** `--all` waits for the freeing after each batch. If it is stopped, only the present batch goes on, and the same command does the rest.
