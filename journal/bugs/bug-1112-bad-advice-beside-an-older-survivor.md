# Bug 1112: beside an older survivor, `tess up` advised restoring or deleting the network

**How it showed.** A lead of the tester of the operator's tools: with three restored nodes and one survivor of version 13, the new `tess up` said that they had lost their folders.

**Cause.** It must refuse, since version 13 would let them outvote the survivor. But it shared the message for lost folders.

**Fix.** The refusal names the survivor's folder, and the manual's way to keep its chain.

**Test.** `local::restored_folders_beside_an_older_survivor_are_refused_with_the_way_to_keep_its_calls`.

**Cost.** None.

**Considered.** `tess up` could copy that folder itself, but it cannot tell a survivor from a node on an abandoned chain.
