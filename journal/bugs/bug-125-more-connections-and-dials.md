# Bug 125: a browser that is kept waiting has more connections, and dials more often, than is promised

**How it showed.** The promise is that a browser has at most three connections and keeps to the budget of rule C4 of [the client policy](../../docs/design/client-policy.md), which is two dials a minute in a long wait. An independent reader ran the
TypeScript client in simulated time, before 3 to 18 make-believe gateways with 18 kinds of fault. It had up to seven sockets at once. These are its dials a minute, in an outage of ten minutes during which the application made a read every 5 s:

| Gateways | Before bugs 60 and 93 were fixed | After | Now |
|---|---|---|---|
| 3 that report a stall | 0 | 0 | 0 |
| 6 that report a stall | 2 | 9 | 9 |
| 18 that report a stall | 2 | 33 to 45 | 22 |
| 3 to 18 that say nothing, even to a ping | 2 | 24 | 24 |

**Cause.** The fixes of [bug 60](bug-60-silent-partition.md) and [bug 93](bug-93-dials-run-out.md). Replicas have three connections of their own, a probe is one more, and the dials of C9 and C10 do not count under C4. The documents were reworded to match.

**Fixed: a storm that did not calm.** Each new request that had waited 20 s hurried through all the gateways again, so a stall drew a burst of dials every 20 s for as long as it lasted. A client now hurries to each gateway once in 10 minutes. The test is "and does not
hurry through them all again for its next request". The cost is that a second request in that time gets past many rejecting gateways at 2 to 3.5 s each, which rule E3's wait allows for.

**What is left**, while some request is overdue: up to seven connections, and a dial every 2 to 3 s. The driver's buyers do the same. The expected failures are "keeps at most three connections, though no gateway says anything" and "keeps to its budget of dials, ...".
The drills `storms` and `browsers` met their limits with these rules.

**What was tried.**

- *Three connections in all* was built: a replica or a probe took the place of the newest connection. With three gateways, of which the good one took 8 s over a call, 30 calls of about 1,150 then ended as unknown within the default wait, where none had. "lets its good gateway take 7 s to
  open, ..." failed too. A client cannot tell the slow gateway from a liar, so the connection that makes room is sometimes the good one. That lets bad gateways end a call, which is worse than a socket too many, so it was not kept.
- *Every dial under C4* is the client as it was, and bugs 60 and 93 are its results. A connection that a cut has caught may stay dead for minutes, so only a dial shows that the cut is over. A client that dials every 30 s cannot notice that within 5 s.

Three connections may be within reach of a finer rule, such as to redial a dead connection in place, with ever longer turns. That gives up the 5 s after a cut, and has not been built.

**Ended** in version 17 by [one way to dial](../one-way-to-dial.md). A client has three connections, and every dial counts under one budget. That budget allows 18 dials a minute, and not the former two, which no client can keep beside the 5 s after a cut.

## Seven dials in 55 s

That change loosened this bug's test from 7 dials to 21, on the argument that a client cannot tell its silence from bug 60's. The argument was half wrong, and **the limit is 7 again**. There are two silences.

| | The dial | What it costs a gateway | Gap |
|---|---|---|---|
| A partition, or a full queue of dials | hangs | a SYN | 3 to 3.5 s, as before |
| A gateway that shakes hands and is then mute, as in this test | opens | a handshake | 10 s more (`dials.mute`), until the client has heard from anyone |

No test of bug 60 changed. What this does not show:

- **For dials that hang, seven is impossible.** `a_buyer_is_answered_within_5_s_of_the_end_of_a_silent_partition` gives a new buyer cuts of 5, 13, 21, 30 and 45 s, in which a dial is lost for good. The buyer cannot tell them apart until they end, so it must dial
  in each of five spans that do not overlap. With the three dials of its race that is eight, and for a cut of any length it is 14. It makes 19.
- The TypeScript test of a new client's cut of 13 s models the cut as connections that open and stay dead, which is the second row. It passes because the fourth dial comes at 13.3 to 14.3 s. **With such a cut of 15 s it would fail,** since the fifth comes at 26 s.
  A real partition completes no handshake, and the Rust test above and the recorded exchanges cover that for every length. Clients that have heard from a gateway keep the short gap in both rows.
