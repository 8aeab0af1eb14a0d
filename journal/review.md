# An independent review

**A record** of an early review, and not a decision.

Someone who wrote none of it read the documents, then consensus, the replica, ingress, witnesses and snapshots, parcels
and streams, the client's verifier and the links. The question was how 4 liars of 13, a hostile client or an unlucky
crash could fork, forge, stall, exhaust memory or get a stale answer accepted. Execution, the sandbox, the checkpoint
store and the ceremony were not read.

**No way was found to fork, to forge, to panic a node, or to make a client accept a wrong or stale answer.** The safety
arguments for F1 and F2, R1 to R3, A1, H1 and witnesses match the code. Every finding is a way to stall or to exhaust.
The simulator's liars say false things, and those were handled. Most of these attacks say only true things, too slowly
or too often.

## Fixed

Findings 2 to 7 have stories in `crates/sim/tests/sim/attacks.rs`. All seven stories failed before the fixes.

| | How bad | The attack | The fix |
|---|---|---|---|
| 1 | stops the subnet for good | A liar shows a batch and a block, waits until they are found valid, then floods the batch out of every pool. The verdict was cached, so all back a block that nobody can execute | the payload is checked in the poll that backs it. Found at the same time by the simulator's author, whose fix it is (c0a1b22) |
| 2 | holds an honest node out, and with f liars silent that stops certificates | A liar is first to offer a snapshot, or the last still to hold it, and serves one true leaf every 1.9 s. It is never dropped, and the node never looked at other offers | a snapshot that f peers or fewer hold is left for one that f + 1 do, or after a turn of 10 s |
| 3 | the same | Unasked pieces filled the one queue for pieces, so honest ones were lost and their senders dropped | the bound is for each peer |
| 4 | memory, and the thread that votes | `FetchBatches` and `FetchBlocks` were answered without limit. 5,000 questions of 37 bytes drew 81 MB, and the batch was a small one | 8 MB a second for each peer (A4) |
| 5 | lag and memory without bound | H4 bound only honest makers. Their empty blocks put them on the bench, and liars' full ones came as fast as the network allowed | past a lag of 12, a payload is backed only after f + 1 others have |
| 6 | certificates fall behind until nobody serves | Liars said that they had executed, with bad shares. That hid slow honest nodes from H4, though no certificate could be made without them | lag also counts heights that are executed and not certified |
| 7 | keeps out a chosen call for as long as the liar likes | A call seen in a batch is not batched again. A liar showed it to all but the next maker, flooded it out, and did so again | a node stops believing that after 1.5 s (A3) |
| 8 | seconds of the one verifier for each batch (reasoned, not timed) | A batch could hold 18,000 draws, each hashed to the curve. And all of a liar's 6 MiB was checked in one go with honest batches | at most 128 parcels and one draw; senders take turns (A4). Tests in `crates/ingress` |
| 9 | stops a stream for good | A node that once sent a false parcel was never heard again, so liars taking turns could end every lane | they are pardoned every 10 s. Also the simulator's author's fix (fcf2d97) |

These three were reasoned about and fixed, and have no test of their own:

| | How bad | The attack | The fix |
|---|---|---|---|
| 10 | gigabytes, from a client | Sending an old call again asks for its outcome. 128 chunks counted as one proof, so 8,192 proofs of up to 2 MB could wait | each chunk asked for again counts as a proof |
| 11 | 16 MiB for each lying lane, not 2 | A full lane swapped a small parcel for a large one | it drops parcels until there is room |
| 12 | slows rounds | Each forged block cost a signature check | a forger's blocks are ignored for 100 ms, as its chains were |

## Accepted

All of these were reasoned about, and none was run. The first three have since been run and bounded: see
[liars that adapt](adaptive-liars.md).

- **Liars who can fill execution by themselves can starve clients.** They can hold the lag between 6 and 12, where honest
  makers make empty blocks and are benched for it. Memory and lag stay bounded and finalization goes on, but few honest
  calls get in. It takes a tenant's cells to burn the gas in, and most of the rounds. Holding voters to the makers' limit
  of 6 would cost honest makers their rounds whenever two nodes see the lag differently, which under overload is often.
  The better cure is a bench that can tell a block that is empty by H4 from a mute one. This is the worst that is left.
- **A mute maker can stay off the bench** by naming one worthless batch. It wastes its own rounds, about 4 in 13.
- **Liars can spend a node's processor and links.** A turn of the verifier can hold four batches of 1 MiB, about 0.2 s.
  Each may keep 16 snapshot pieces waiting at the state worker, and draw its 8 MB a second. That slows a subnet, within
  a bound. The cure is for an operator to replace the node.
- **A liar can replay a client's old calls** in its batches, so that the client counts as heavy. That matters only
  under overload, and fades with a half-life of 30 s.
- **Strangers can crowd the peer port's 256 handshakes.** Links that are up stay up, and either end may dial.
- **A lasting rejection is not proof.** After `UnknownCell` or `TenantFull`, whoever holds the bytes can still get the call
  run, until its nonce is used. `docs/api.md` says so.

## Three tests that were corrected after they failed

Each correction was undone to see why the test had failed, and the code was then broken to see whether the test notices.
The first versions were never committed, so that their limits are unchanged could not be checked; the limits were
judged as they stand.

| Test | Without the correction | Is the correction right? | Fails when | Did not notice |
|---|---|---|---|---|
| `an_idle_subnet_ticks…` | the wait is over 70 ms | Yes. M1 makes a call within 120 ms of a block wait for the busy pace. 70 ms leaves no room for any pace | a round opens a busy pace after the call | a call inside the busy pace, which it no longer makes |
| `a_flood_of_blocks…` | `VoteNotOnDisk` | Yes. The test signs with node 3's key, and node 3 passes those blocks on as proof under N3. It is a liar, and the other three are still audited | a third block is kept | no bound on votes, or on rounds ahead, in spite of its name |
| `a_wiped_node_keeps_a_promise…` | the round ends before the assertion | Yes. With votes let through, the node could sign the vote anew, and finding it in the log would prove nothing | votes handed back are ignored | F2 removed: it shows that the promise is logged, not that it binds |

So all three are right and can fail, and are left as they are. Each gap has a new test beside it, which fails when that
rule is broken: `a_call_at_any_moment_of_an_idle_round…`, `of_such_a_flood_only_a_few_votes…` and
`so_does_one_that_a_peer_hands_back`.
