# Bug 38: protocol version 5 named five formats

**How it showed.** Nodes of two commits that both said "protocol version 5" could not talk to each other, and a rolling restart from one to the other stopped the subnet.

**Cause.** The recorder would not overwrite the recording of the current version, but it went by the file itself. Four times the file was replaced and the version
left alone, and a changed binary file says nothing in a diff.

**Fix.** The version is raised, so this release refuses all five. `versions.txt`, beside the recording, lists each version with the hash of its recording and its compiler of
cells. The recorder goes by that list, and only adds to it. So deleting the recording no longer gets a new one, and to get round the rule one must rewrite a line of text,
under a comment that forbids it.

**Test.** `fixtures::a_version_has_one_recording_and_one_compiler`. It fails if any of the four older recordings of version 5 is put in place of the last.

**Cost.** An upgrade from version 5 needs the whole network to stop, as [operations.md](../../docs/operate/upgrading.md) describes.

**Independent attack.** By reading, the recorder cannot replace a listed version, and the test fails if the recording or Wasmtime changes alone. It does not notice a change that the recording does not show.
