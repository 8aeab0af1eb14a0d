# Bug 381: an activation stopped every node that could not write its keys

**How it showed.** Root ran `tess reshare` for nodes that could only read their key folders, as under the systemd unit. The ceremony and the activation succeeded, and every node then stopped at the handover.

**Cause.** A node must sync the proof of an epoch before it enters it. The ceremony showed only that its own user could write there.

**Fix** (103b0a2c). Each node checks the folder once a second and reports `tess_key_folder_unwritable`. `tess status` names such nodes, and `tess govern activate` refuses. A folder that fails after the activation still stops its node.

**Test.** `a_roster_is_not_activated_while_a_member_cannot_write_its_key_folder`.
