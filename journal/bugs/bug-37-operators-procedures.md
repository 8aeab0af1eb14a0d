# Bug 37: the operator's procedures did not work as written

| How it showed | Cause | Fix |
|---|---|---|
| After the documented restore, the service exited with "Permission denied", and named no path | `tess restore` ran as root, and the node does not | Root gives the folder to the owner of `identity.json`, who is the only user that can run the node. An error in opening a file names it |
| `tess backup`, `verify` and `status` failed as the manual wrote them | They lacked `--dir` | The manual has it, and a test runs the manual's own lines |
| Nobody was paged when a whole subnet was down | `FinalizationStopped` needs a node that answers | The new alert `SubnetDown` pages when no more than two thirds of a subnet's nodes answer |

**Tests.** `repairs::the_manuals_commands_back_up_and_restore_a_node_that_runs_as_another_user`, on real processes, and two cases in `alerts.test.yml`.
The first uses two users only when it runs as root. Systemd itself was not run.

**Cost.** None.

**Independent attack.** The fix had opened a hole. The node's user owns `/var/lib/tess`, so it could make `data` a link to any folder that holds no files, and root's `tess restore` would
give it that folder. `restore` and `backup` now refuse a folder that is a symbolic link (`neither_a_restore_nor_a_backup_follows_a_link_in_place_of_its_folder`). The cost is that an operator who uses
such a link must name its target. A node still follows it.
