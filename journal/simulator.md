# What the simulator found

**Current.**

`cargo xtask sim --seeds N` runs the real replica and the real client's dispatcher on a seeded clock, network and disk.
A seed draws a setup, a few kinds of fault, and a workload. After 4 to 45 seconds of that it heals n - f nodes of each
subnet, leaves the rest broken, and allows 30 seconds for every call to be answered. Then it reads the cells' own records
and compares them with what the clients were told. Meanwhile an observer counts every vote itself.

## Choices

**Few kinds of fault in most seeds.** With all seventeen at once a subnet is hardly ever up. Each seed keeps 15%, 30%,
50% or all of them. This was reasoned about, not measured.

**Heal a bare quorum.** Most of the stalls below show only when one particular node is needed.

**A hash stands in for signatures** in 31 seeds of 32. A certified header is new in every seed, so the memo cannot spare
its pairing. The stand-in still rejects a bad share. The first 30 seeds take 0.32 s of CPU each (32-core Xeon VM, shared
with builds), and the profile is flat: replicas' polls 20%, execution 18%, real curves about 10%. Guessing
that page faults were worth chasing was wrong: keeping freed memory saved 6%.

## Bugs

Seeds are of the mix of that day. Each bug but 6, 7 and 12 has a story, in `crates/sim/tests` or its own crate's tests.

| | Found by | What happened | Fix |
|---|---|---|---|
| 1 | seed 128 | A replica that miscomputed learned of it only from a certificate. In a bare quorum there can be none without it, so the subnet stopped for good | f + 1 shares on another header prove it too |
| 2 | seed 19 | It then fetched a snapshot older than its own checkpoint, and nobody would give it the blocks between | The ledger fills gaps backwards by hash, from the log or from peers |
| 3 | reading 1 | With no certified state anywhere there was no snapshot to fetch | Start over from the empty state |
| 4 | reading 2 | A power cut between a snapshot and its checkpoint left a log that joined nothing. Power loss alone made a node forgetful, which the safety argument rules out | The log holds its own base |
| 5 | seeds 6, 65 | After an outage a client's calls return in any order, the far ones fill the room for early calls, and the rest get in one for each pause of up to 2 s | A call that gets through sends the next eight |
| 6 | seed 221 | An outage taught the client waits that, doubled for each copy, passed 30 s for one lost call | At most 5 s |
| 7 | seed 51 | Offers of snapshots never expired, so a node asked unreachable peers for ever | Ask afresh, and put what failed last |
| 8 | seed 1022 | A restart took a segment's size on disk, with an unsynced tail, into the next manifests. A later power cut then cost **both** checkpoints | Trust the manifest's size |
| 9 | seed 2955 | A restart adopted a manifest that was readable but unsynced, and removed the one before. A power cut then went back two checkpoints | Sync it first |
| 10 | seed 2759 | One peer handed back a bare vote, another the block. The block was no news, so its maker made a second | Having made it is news |
| 11 | reading | A payload's check was remembered. Its sender could flood it out of the pool before its turn, and have a block finalized that **nobody holds** | Check again in the poll that backs it |
| 12 | reading 7 | A replica that found itself wrong chose among offers from when it had last been behind | Drop them |
| 13 | reading | A node that sent one false parcel was never heard again. Four nodes lying in turn closed every lane | Pardon after 10 s |
| 14 | reading | Only a peer's first share of a draw counted, so two repaired liars in a bare quorum held it up for good | Count afresh at each resend |

The fix for 4 brought a bug of its own, which is how 9 showed: with the base above the checkpoint, blocks that were in the
log were not replayed. Two first stories passed without their fixes (13 and 14), and were rewritten until they failed.
No seed has found a fork.

## Where the trial was let off, and should not have been

Two failures were first put down to the trial. A second reader held both against the promises.

- **A repaired liar was left out of the healed quorum** if peers had handed it a false vote to finalize (seeds 239, 454).
  But a node that has stopped lying is not faulty, so that subnet had its quorum and stood still for good. The exception
  is gone, and rule R4 lets the node follow f + 1 others. It cannot tell a lie from an honest vote that it has forgotten,
  so this spends some of the slack that R3 gave; the safety argument never counted on it. Asking for proof that the
  block was never notarized was only reasoned about: two liars bound to two blocks defeat it. The observer was not
  told of R4, and still holds an honest node to all that it is handed back.
- **Block time cannot follow a clock back** (seed 1414). That is true, but the trial waited out any one fast clock. It now
  does so only in a subnet with over f fast clocks and liars, and only until the fastest is within 2 s.

Nor did the trial enforce that a subnet finalizes within 5 s of healing; the 99th percentile was 5.9 s. Now no pause may
pass 5 s from the healing until all is drained, even with wiped nodes in the quorum, and votes that were under way do not
count. 11 of the first 500 seeds failed that.

| | Found by | What happened | Fix |
|---|---|---|---|
| 15 | seed 82 | Fast clocks had dated the chain up to 6 s ahead. Once they were set right, no block was valid for that long | A block just after its parent is never early (N4) |
| 16 | the story of 15 | The next block then always seemed a pace away, so no batch was sealed | Count from when a block came |
| 17 | seed 321 | A snapshot was asked of dead peers one after another, for 2 s each | Offers lapse after four unanswered questions |
| 18 | seed 51 | The followers of 5 went to a replica that was cut off, then paused for 2 s each time | They forget the outage's pauses |
| 19 | reading | A liar's junk votes filled its room in a round, and it was not heard there once repaired | A new vote pushes out the loneliest |
| 20 | seed 9447 | Every peer had been marked a liar in one fetch, probably for answering a twin's requests, and none was asked again | Pardon all when nobody is left |
| 21 | two seeds that never ended | Two false votes to finalize displaced each other and were logged anew, so the log doubled at each restart. The search reached 55 GB | Remember both |

Each has a story that was seen to fail without its fix. Those for R4 and 19 at first did not, and were rewritten.
With these fixes seeds 0 to 9,999 pass, in 565 s on 8 threads of the shared machine. A seed's longest pause after healing is
1.5 s at the median (the idle pace), 2.5 s at the 99th percentile and 3.9 s at worst.

## Controls

Of the first 60 seeds, these many fail with a rule broken on purpose. The tests also demand the right complaint.

| Broken | Seeds that fail | Complaint |
|---|---|---|
| quorum of f + 1 | 59 | a block was executed that is not final |
| no finalization rule | 55 | a vote to finalize after backing a rival |
| no sync before voting | 25 | a second block from one maker |
| slices run as often as they come | 31 | messages ran that were not sent |
| five liars of 13 | 32 | a final block has a notarized rival |

## A late find

Rerun after the last fixes, 9,999 of 10,000 seeds passed. In seed 5128 a healed subnet took 5.1 s to finalize. Snapshots and a split round took
2.7 s. Then the next round's first block came only after 2.25 s, which is three ranks at the 750 ms to which flapping partitions had driven
the rank delay. Four silent makers could have cost 3 s of the 5 that are promised. The delay now stops at 450 ms; a network that is really
slower than that is still served by the rule for 16 unfinalized heights.

## Ten thousand seeds of version 4

Of seeds 4100000 to 4109999 at `81d933a`, one failed: [4107780](clocks.md#clocks-that-are-set-back-together). They took 11 minutes on 28 threads.
The longest pause in finalizing after the healing was 3.5 s. Four of the 69 probes were never reached, and a story or a test of the state asserts each of those.

A second search, from seed 5200000 at `57eae3e`, was stopped after about 4,000 seeds, of which three failed. Two showed a mistake in a
[stricter check of block time](changed-tests.md). In 5202657 a repaired flooder was needed for a quorum, and its peers closed its links with
its one request for a snapshot's piece still unread. Its own flood had stretched its estimate of the round trip, so it did not ask again for over 3 s.
When few requests are open, it now waits a second at most. Its story, like that of [2101066](skip-block.md#seeds), fails with the fix taken out.

Of seeds 6300000 to 6309999 at `4fb69bf`, one failed, and the trial was at fault. In 6306948 a call ended as unknown after 120 s.
A scenario had made the faults last 118.7 s, with a fault every 200 ms that often restarted all thirteen nodes. So a call from the first seconds had its client
give up just after the healing, where a trial means to allow 30 s. We replayed the same faults with a client that does not give up. All nine healed nodes served
after 1.0 s, the longest pause in finalizing was 1.4 s, and every call had its outcome after 8.3 s. The workload's client now never gives up,
and the 30 s from the healing are its only deadline.

Of seeds 8200000 to 8209999 at `9804f16`, two failed, each with a pause of over 5 s. In both a timer had outlived its cause.

- In 8205116 a repaired flooder asked a dead peer for the chain, while its flood still had its round trips at seconds. They were short again
  a second later, but the question kept its deadline. Every fetch's deadline now falls when the timeout does.
- In 8209717 restarts kept 40 rounds from being finalized, and each had added 75 ms to the rank delay. Two dead makers then cost 2.7 s each. The delay
  grows so that late blocks come in time, and no block need be late for a round to go unfinalized. A node now counts only the rounds in which it voted
  for a block that lost. A long run of truly split rounds can still leave the delay at seconds, and we know of no way to be live on a slow network without that.

That count was too narrow. When blocks are late, only the rival's maker votes for a loser, so each node had to learn for itself. With nine nodes of 13 and 800 ms each way, finalization
paused for 67 s, where it had for 16. A node now also counts a round in which it held a loser whose turn had come, and the pause is 16 s again. At 1.2 s each way it is 61 s; it was 106, and 58 at first.

The second changes how nodes vote, so it made version 5. Each has a story that fails without its fix.

Seeds 9300000 to 9309999 all passed at `ed2aaaf`. The longest pause in finalizing after the healing was 3.6 s, and the slowest recovery 17 s.

Of seeds 10400000 to 10402499 at `3982250`, one failed. In 10402242 a client's backlog went to a liar, eight calls at a time; [overload.md](overload.md#seed-10402242) has the fix.

## Ordeals

A storm lasts 45 s at most, which is too short for an outage (N8), and its states are fetched at once. So the ways of recovering seldom met. `cargo xtask sim --ordeals` gives a subnet of 2 to 8
nodes a state of 400 KB, often with a smaller memory budget, and late pieces. It then lays up to 15 faults over each other, each struck just after some node has begun or ended a download, found damage or written a checkpoint.

| Struck | Faults |
|---|---|
| any nodes | votes to finalize or confirm, header shares, batches or pieces are lost; power cuts, also within a write or a start; rot in a row of each node's own; slow workers; pauses; partitions; an upgrade's stop |
| at most f | lies; wipes; old disks; restores from a backup; damage anywhere; wrong roots |

One trial in eight begins with the whole subnet restored. At the end a quorum is healed, and the usual audit follows. No node may report damage on a disk that was left alone. The healed quorum
may pause for 15 s, not 5, since it may have to mend its states first; the search prints the longest pause.

## Not covered

There is one tenant. At first links had no bandwidth, work cost nothing, and each liar followed a script.
[Liars that adapt](adaptive-liars.md) tells what that hid, and what has changed.

## Seed 170500617

The observer reported that an honest node had confirmed a block that was not final. No replica had signed that vote. A liar had, and the dead branch's network withheld it. Ten seconds later the liar's seat went to a newcomer,
and the network then released the vote through `inject`, which showed it to the observer again, now as the newcomer's. A withheld message is now judged once, when it is sent. The seed is among those that every run of the tests plays.

## Seed 170505136

In a subnet of four, a block that was dated 5.2 s ahead was notarized, where the observer excuses about 4.7 s. The clocks led by 2.3, 3.0 and 5.2 s, and by an hour. We first thought that the observer's excuse was too narrow.

We played the seed again at 98e1ef2c, printing every node's readings. The scenario had made the node that led by 3.0 s deaf to consensus, so its heartbeats echoed nothing. The maker heard it every 200 ms, gave it no vote, and took the median of the other three.
The observer was right: that is [bug 4700](bugs/bug-4700-unread-clocks-had-no-vote.md), which also strikes with under half of the clocks wrong. With its fix, the seed passes at that commit.

## Seed 170509594

This one fails the same assertion at 98e1ef2c, with that fix too. The nodes did what the rules say, and the observer knew more than they could.

| Second | Node 0 | Node 1 | Node 2 | Node 3 | The nodes' median | The observer's excuse |
|---|---|---|---|---|---|---|
| 27.5 | +240 s | | +240 s, and last heard | +61 s | | |
| 27.8 | | | paused | | | |
| 28.2 | +240 s | +120 s | set right while paused | +61 s | +120 s | +120 s |
| 28.9 | +240 s | +3,720 s | | +61 s | +240 s | +121 s |

At 28.9 the three voters held node 2's last reading, which counts for 4 s. Without it the median of the rest is +240 s too. Only a clock that was set right inside a paused process gives less, and the observer counts that one.
Had nobody touched that clock, every message would be the same, and the observer would excuse the block. So no change of a node can pass this seed and still follow three clocks of four.
Three clocks were wrong, so no promise is at stake. We have not widened the check. A search that fails it with a clock that was set right in a paused or cut-off node has met this case again.

## Coordinates and tables

The memo knows signatures one by one, so no story had used a batch's equation, the tables for members' keys, or the message `Coordinates`. The failpoint `OwnEquations` now has a story check signatures as a real node without IFMA does, on any x86 processor.
In `coordinates.rs`, liars tell each honest node another of ten things: the truth, nothing, negated points, second encodings, junk, one flipped bit, another call's, swapped ones, and too few or too many. They do so for good calls, for a forged one, and for others' batches.
All calls ran once, and no node differed. With the check of an x's sign taken out, two honest nodes computed different roots, so the story can fail. Seeds still use the memo, which is several times quicker.
