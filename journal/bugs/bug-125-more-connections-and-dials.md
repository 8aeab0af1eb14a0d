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

## Every length of cut

The second caveat above was half wrong too. Its "a real partition completes no handshake" is true, but the mute rule did not only follow handshakes made *during* a cut. We played the TypeScript client in simulated time against cuts of 0.5 to 150 s, begun before and after
each step of its race and its first hedge, with jitter. No connection outlasts a cut there, and a lost dial is never repeated, both of which are worse than TCP. This is the longest time from the end of a cut to the last answer:

| Cut | Before | With the fix |
|---|---|---|
| three good gateways; a first read, a quick first call, or a client that has been answered before | 4.7 s | 4.7 s |
| the same, with a first call that takes 0.9 s | **13.8 s** | 4.7 s, and the call's own 0.9 |
| one good gateway, beside two that swallow | **24.2 s** | 14.9 s |
| handshakes complete during the cut, and those connections stay dead | 14.8 s, or 24.8 s beside swallowers | 14.7 s, or **24.4 s** |

**The fault.** A new client's first call is hedged to three gateways by 0.6 s, and its first ping left at 1.5 s. A cut that began in between found three open connections that had never spoken, which looked like mute gateways. The third row then broke the promise that a client is served within 20 s of a repair.

**The fix.** Until it has heard from anyone, a client pings its open connections before each dial. A pong takes one round trip and a handshake three, so a partition cannot lose the pong and let the handshake through. It costs one small request for each new client that hedges, and no dial.

**Not chosen:** to lengthen the gap only once a *fourth* dial has opened. That closes the same hole, but leaves the seven dials in 55 s and the answer by 18 s a margin of about 0.2 s each.

**What cannot be mended.** In the last row, only a new dial shows that the cut is over. To answer within 5 s of any moment in 55 s takes 11 dials, and the limit for that very silence is seven. So that row has 15 s, which is within the promise. Beside two swallowers it has 24 s, which is not: the redials go to them first, and then to a replica. That takes a proxy which completes handshakes in a cut, two bad gateways of three and a client that has never been answered, and we left it.
The third row has 15 s because a dial that hangs keeps its place for a turn. Real TCP repeats it after 1, 3 and 7 s.

The test is `sdk/typescript/tests/cuts.test.ts`. Without the fix, its first and third cases fail. Rust has the same change, and the recorded exchanges hold the two together.
