# Bug 4801: a head from version 19 named no delegate

**Found** by a tester of the [witnesses](../witnesses.md). The governors handed over under version 19. After the upgrade a subnet was restored from before that. It obeyed the retired key and refused the present one, though its peer served throughout.

**Cause.** A head was written only when its stream moved. A restored subnet is out of line, so nothing that it sent moved the peer's stream, and the old head counted as the peer's answer.

**Fix.** Each block writes any head that does not name the present delegate. That replaces the special case for a peer in trouble. A migration would have mended these heads too, but this also covers a peer that has been given up on.

**Test.** `a_peer_names_the_delegate_though_the_governors_handed_over_under_version_19`, among the tests of execution.

**Cost.** A subnet that has streams reads the governors' row in each block, and no longer only in those that move a stream. A peer that still runs version 19 names no delegate.
