# Bug 381: an activation stopped every node that could not write its keys

**How it showed.** Root ran `tess reshare` for nodes that could only read their key folders, as under the systemd unit. The ceremony and the activation succeeded, and every node then stopped at the handover.

**Cause.** A node must sync the proof of an epoch before it enters it. The ceremony showed only that its own user could write there.

**Fix** (103b0a2c). Each node checks the folder once a second and reports `tess_key_folder_unwritable`. `tess status` names such nodes, and `tess govern activate` refuses.

**Test.** `a_roster_is_not_activated_while_a_member_cannot_write_its_key_folder`.

## A folder that fails after the activation

A review of the code found that this still stopped the node, though the disk might be full for only a moment. If that befell over f nodes, the subnet stayed down until someone started them.

**Fix.** The node logs the error once, stays in the old epoch, and tries again each second, with the newest change that it knows. That is the state in which it already waited for a slow sync, so no rule of the signer changes.

| Not built | Why |
|---|---|
| Enter the epoch, and write the proof later | With a wiped data folder, the node could then sign for the old epoch again |
| Repeat the very write that failed | It could replace the proof of a later epoch |

**Test.** `handovers::a_node_whose_key_folder_fails_at_a_handover_enters_the_epoch_once_it_works` fails the folders of one, two and all four nodes, and of one through two handovers.

**Cost.** None. The node counts as one of the f while its folder fails.
