# Bug 1740: a refused refresh left the kept backup unable to verify or restore

**Found by** the tester of the fixes for orders and backups.

**How it showed.** A subnet went back to a backup from before a resharing, and reshared again. The refresh of the newer backup was rightly refused as another chain. After that, `verify` and `restore` called its `state-epoch-proof-1` damaged.

**Cause.** The fix of bug 1241 wrote the source's proof before the copy, and so before the check of its chain. Two chains can each have an epoch 1.

**Fix.** The proof is written after that check, and still before its state. A hash in the file's name would also do, but would leave a stranger's proof in the folder.

The same mistake was beside it. A refused refresh left the mark `state-refresh-unfinished`, under which a backup that later lost its manifest and its tip would give way to any chain. A refusal now takes back the mark that it made. Any other error leaves it, since a manifest may be torn.

**Test.** `a_refused_refresh_leaves_neither_a_proof_nor_a_mark`.

**Cost.** A source that is behind no longer mends a damaged proof. A large refresh still spills what it fetched into the folder before it is refused, beside the kept state.

We read that last case again for version 16. The spill's manifest names the kept state unchanged, and what it fetched is used again only by its hash. So it costs room, and neither loses data nor changes what a restore gives.

Since [bug 4248](bug-4248-failed-refreshes-filled-the-disk.md), a refusal frees that room.
