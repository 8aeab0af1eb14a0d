# Bug 4069: sixteen mistakes in the manual and in messages

**Found by** a tester, who followed the manual word for word.

**How it showed.** The worst was with Docker. On the host, `keys` names another folder than the container's volume. `tess reshare` succeeded, moved the founding shares there, and left a node that could not restart. On Kubernetes it failed only after the ceremony, for lack of a folder to write to.

**Cause.** Nothing checked that the command sees the node's folders. The others were steps that nobody had played.

**Fix.** A member's `tess reshare` begins only where it sees the node's data folder or its shares in the key folder, and only if its result can be written. An unknown setting of `tess build` is refused. The errors for a roster with a byte order mark inside, for a busy cell and for Gatehouse's network file name the cause. The pages on installing, repairs, gateways and data have the missing steps.

**Test.** `a_resharing_does_not_begin_if_the_node_would_lack_its_shares_or_its_result_cannot_be_written`, and a step of the tests of rosters and of `optimize`.

**Cost.** None. `tess restore` cannot tell a host's folder from a new machine's, so only the manual guards that. The steps for containers have still not been run in one.
