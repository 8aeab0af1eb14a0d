# Bug 715: a lost, stray or damaged marker file kept a sound node down

**Found by** the tester of the core, on real processes.

**How it showed.** Without the empty file `protocol-N`, a node took its folder for one of version 1. One wrong byte in `owner.json` stopped it too. So did a stray `protocol-12` or `stop-at-01`,
until other fixes took the greatest number, and only names that a release would write. That left a stray higher number, which kept the node down, or let a newer release replay an older log.

**Cause.** The folder's version and its owner were each kept in one place.

**Fix.** Each is now kept in two.

- The header of each log segment names the protocol version that wrote it, in two bytes that were always zero. If there is not exactly one `protocol-N`, the headers decide, and the node puts the marks right. A log that names no writer is of version 13 or older.
- `owner.json` has a checksum, and a node keeps a copy in `owner.copy`. The copy counts only while `owner.json` is lost or damaged, so the manual's way of giving a folder to another node still works. Other nodes and networks are refused by either file.

| Other options, not built | Why not |
|---|---|
| Take the version from the checkpoint's block | The log above it may be a later release's, and a young node has no checkpoint |
| A second empty file for the version | A job that clears empty files takes both, and it cannot say which of two marks is stray |
| Write a damaged `owner.json` anew from the configuration | A node could take another's log, and so forget its own votes |
| Tell the owner by the checkpoint's certificate, as backups do | That shows the subnet, but not the node |

**Tests.** `a_lost_or_stray_mark_of_the_version_is_put_right_from_the_log`, `no_lost_or_stray_mark_lets_a_release_run_the_log_of_another` and `a_lost_or_damaged_owner_file_is_written_again_but_only_by_the_owner`,
with `a_folder_passes_to_the_node_whose_owner_file_is_put_in_it` as a guard. The script `bug_715` was expected to fail, and must now pass.

**A changed test.** `a_folder_of_another_node_network_version_or_program_is_refused` removes the copy before it spoils `owner.json`, and demands the same refusals.

**Cost.** One small file.

**What remains.** A folder that version 14 has not yet run on has no second record, and is refused as before. A program of version 13 that hands over to a staged release still needs the mark.

## A lone wrong mark

A single `protocol-N` was still believed. So if the right one was lost and a wrong one appeared, a release could run another's log, or refuse its own. The log's headers now always decide, which removes a condition.

Four tests of upgrades had relied on it: they passed a folder off as another version's by renaming its mark. They now rewrite the log's headers too (`Folder::relabel_data`), and assert all that they did.
The first two tests above now include lone wrong marks. It costs a read of each segment's header at a start. A log none of whose headers can be read still goes by the mark.
