# Bug 711: slow links never settled after a reset

**Found by** the tester of consensus and streams.

**How it showed.** Four nodes finalized at a round trip of 2.6 s. After one reset of their connections they made 132 new ones in 90 s, and answered no call.

**Cause.** Both ends dial. The lower node's connection won only if the two handshakes ended within 1 s. Otherwise each end took the later one for a replacement, and closed the one that the other kept.

**Fix.** A node begins no handshake once it is linked, so the loser's ends within two round trips of the winner's. Each end now allows twice the longer of the two handshakes, and the second on top.

| Option | Verdict |
|---|---|
| A longer constant | Reasoned: a peer that restarts just after it was linked is refused for that long, on quick links too |
| The lower node's connection always wins | Reasoned: a restarted peer waits until the kernel gives up the dead connection, which takes over 30 s between subnets |
| **Follow the handshakes' length** | Built. The script's call is saved in 22 s, after 12 connections |

**The same mistake elsewhere,** found by reading:

- A dial was given up after 1.2 s, so that the kernel's backoff would not hide the end of a partition. No longer round trip could ever connect. A dial now waits 4 s, as an established link does, and a new socket joins it every 1.2 s. A peer's second address is dialled beside the first.
- The exchange of epochs had 2.4 s for two round trips, and now has 8 s. The time in which a caller suspects a refusal no longer includes its own next handshake.

The test machine's kernel cannot delay a SYN, so those were not run at such a distance.

**Cost.** A dial to a silent address holds up to three sockets in place of one. Round trips of over 4 s still do not work.

**Tests.** `two_far_nodes_that_dial_each_other_at_once_keep_one_connection`, and `a_slow_try_goes_on_after_the_next_has_begun` for the dials.
