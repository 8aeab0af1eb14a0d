# Bug 210: a node that finds damage drops its retained heights early

**How it showed.** Testers of the core saw it in the outside check, whenever a node found its state damaged while a client paged a long read there. The next page got `HeightNotRetained`, though
a retained height is to last 10 s from its last page (X11). No answer was wrong, and the client reads again from another node or height.

**Cause.** Such a node forgets all the versions of its state, and fetches a later one.

**First verdict.** It was left open, as one that no node could fix: the pages that are asked for may be among the damaged records, and a node should not answer from a disk that it knows to be bad.
But every record is checked against its hash, so a bad disk can only fail a read, and one damaged record seldom lies in a reader's range.

**Fix.** A version is now [a handle that owns its nodes and files](../concurrent-versions.md), and a reset only withdraws it from the state. The old trie's saved leaves are evicted at once, and the rest is freed with the last reader.

**Limits.** The node answers no read while it repairs itself, so a page in that time is refused as `Unavailable`, and can be asked for again. So is a page that needs a damaged record.

**Tests.** `a_height_stays_retained_when_the_node_finds_its_state_damaged`, which was expected to fail, and `a_version_can_be_read_after_a_reset_and_after_its_files_have_been_replaced`.
