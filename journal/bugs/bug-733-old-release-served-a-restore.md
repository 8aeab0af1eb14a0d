# Bug 733: after a restore the old release served, and its calls were lost

**How it showed.** The tester of epochs restored every node after an upgrade by order, with `tess` still the old program and older key folders. Version 12 saved a call, and discarded it once it learned of the switch.

**Cause.** Only the key folder's proof said that the version had changed, and a restored folder bore no version.

**Fix.** `tess restore` first marks the folder with the state's version: the later of its last block's and its epoch's. An older release then switches to the staged one, or refuses. A later one takes over a restored folder that has no log yet.

**Test.** `restores::a_restored_folder_bears_its_states_version_before_any_node_starts`. The tester's case passes with the real version 12.

**Cost.** None.

**Considered.** Marking the version of the program that restores is simpler. But an operator whose `tess` is ahead of the network would then get a folder that the running release refuses.
