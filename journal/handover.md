# The handover

**Partly replaced:** a leaver now [erases its own shares](bugs/bug-1560-leavers-kept-their-shares.md).

## The problem

A network was frozen at its founding. A member that left, or whose key leaked, used up one of the f for ever, and a new protocol version took two edits and two restarts by everyone.
[The rules](../docs/design/epochs.md) say what there is now, and [the model](handover-model.md) came first. The options below were reasoned about, and only the chosen ones were built.

## Decisions

| Question | Not chosen | Chosen |
|---|---|---|
| What follows the last block B? It has a child in each epoch | A flag on skip blocks that says which epoch builds them. Every place that rebuilds a gap would have needed it | The new epoch begins with one fixed, empty child of B, as in Diem. A skip block then always has its parent's epoch |
| How does the signer know that a block descends from B? | A tag in the hash, which needs no new arguments but shortens the hash | It is shown the block or its parent. That is three more hashes of about 300 bytes a round |
| What proves an epoch? | A witness of the directory's row. It needs a read of the state, and a trie format that an older release knows | B holds the hash of the next configuration. B's own hash has a fixed outer form, so a release can check a block that it cannot decode |
| How is another subnet's slice checked in a replay? | Every node keeps all committees of all subnets, and fetches those that it lacks | Slices are checked before the vote, so f + 1 votes show that an honest node has. A node keeps only each subnet's newest keys |
| When do retired keys stop counting elsewhere? | When routing takes a slice of the later epoch, as the design had it. Each epoch would have sent an empty slice to all | As soon as a voter has the proof. Routing knows nothing of epochs |
| How does a node learn of a change if it cannot link? | From the client API, which needs a serving peer at an address that it knows | Either end shows its proofs on the peer port after a failed handshake. The others know where the stale node is |
| Which program is the next release? | One path, such as `tess.next`. A supervisor that restarts the old program after a second upgrade would find the wrong one | The version is in the name |
| Does a leaver erase its shares? | At the certificate. But it may be the only node with that, and must be able to restart and show it | Its operator does, once all have moved on |

## What we had to get right

- **A node that cannot reach B must still switch, and the next release discards its log.** We first let it switch after two idle seconds. But a paused machine is idle too, and after a power cut all might have done so at once.
  It now also needs f + 1 peers that have switched.
- **Liars of two committees can add up.** Four old ones may have attested to a batch, and a newcomer makes the fifth. A replaced seat's attestations and offers are dropped.
- **Peers drop the batches of an epoch that they have yet to enter,** and an author's next turn may be 13 rounds away. So a node seals nothing until a quorum has reported in the new epoch.
- **An empty round became dearer** by one row read, for the activation. The simulator's counts caught it, and the executor now remembers that row.
- [Bug 360](bugs/bug-360-wrong-share-for-a-last-block.md).

## Figures

In the simulator, with 13 nodes, a 30 ms round trip and a call every 20 ms, the longest wait was:

| | Usually | Across a handover |
|---|---|---|
| All up, and all shares renewed | 180 ms | 360 ms |
| Four dead, and replaced | 220 ms | 460 ms |

[`drill changes`](../testing/drills/README.md#changes) has the figures on real processes. The switch of release took these steps to get there. Each line is one run of two subnets of 13 at 6,000 calls/s, on 16 cores
of a busy machine, so the differences are no more than hints.

| Build | Load average | Last certificate to serving | hold: worst p99, longest (ms) | buy |
|---|---|---|---|---|
| As first built | 130 | 0.98 s | 1,916, 4,209 | 2,214, 2,864 |
| A node takes calls as soon as it has switched, and its first rounds go at the busy pace | 89 | 0.90 s | 2,107, 2,418 | 4,355, 4,701 |
| The same | 71 | 0.88 s | 1,012, 2,832 | 1,486, 2,691 |
| The client's first pause after a refusal ignores the copies that the outage lost. Other work on the nodes had also been merged | 115 | 0.71 s | 1,031, 2,909 | 1,557, 2,060 |
| The same | 29 | 0.42 s | 620, 1,427 | 1,004, 2,410 |
| The same | 29 | 0.54 s | 579, 1,321 | 916, 1,256 |

The pause is under a second, of which the last checkpoint takes 50 ms. But a few calls wait about 2 s longer than that. We first blamed the client's doubling pause, and that was not all of it.
The cause was [bug 442](bugs/bug-442-calls-slept-through-a-switch.md). We did not find why all buys were slow in the second run.

## A second release to test with

| Option | Verdict |
|---|---|
| The test build under the next number, as in the runs above (b30a5155) | Removed. No format differed, no migration ran, and the product held a switch for it |
| A `cfg` in each format | Not built. It would put test code beside every encoding |
| A patch file | Not built. Any change to the lines around it would break it |
| **One-line edits to a copy of the sources** | Chosen. An edit that no longer applies stops the build. It costs 11 minutes of CPU with the quick profile, and shares the libraries |

The first switch to that build worked. So did a wiped node that started the old program afterwards, a resharing, and adding a subnet.

## The whole drill

Each line is one run of two subnets of 13 at 6,000 calls/s, with the quick profile, on 32 busy cores. None broke a promise or left a call unanswered.

| `members` | Load average | Added to the longest call, ms: renewal; four dead; four, four and one running | Longest wait | Worst p99: hold, buy |
|---|---|---|---|---|
| As first run | 29 to 54 | 338; 411; 489, **1,234**, 163 | 2,356 | 808, 1,700 |
| After [bug 441](bugs/bug-441-streams-after-a-handover.md), and others' work on rounds | 126 | 273; 383; 330, **787**, 271 | 2,039 | 596, 1,235 |

The slowest calls are gifts that cross between the subnets four times. In the second miss no stream stalled, but rounds took up to 235 ms, against 60 just after. Replacing four running members leaves a bare quorum,
so the figure holds the cost of four sudden faults besides that of the handover. We did not separate the two.

| `release` | Load average | Longest wait, ms: hold, buy, give |
|---|---|---|
| As first run | 36 to 46 | **2,646**, **2,675**, 2,266 |
| With late copies logged | 100 to 126 | 2,490, **2,888**, **2,586** |
| The same nodes, and a driver with the fix for [bug 442](bugs/bug-442-calls-slept-through-a-switch.md) | 119 to 160 | 1,206, 1,743, 2,144 |
| The same | 94 to 100 | 1,034, 1,953, 2,364 |

The first run of `lost-machines` found [bug 440](bugs/bug-440-one-reader-of-a-backup.md). In the second, the files were back after 0.8 s, all 13 served 3.3 s later, and the longest call took 3.9 s.

[Later work](handover-pause.md) shortened both pauses.

## Seeds

A third of the simulator's seeds have handovers. Seeds 1000 to 1239, 2000 to 2449 and 3000 to 3399 were run as the work went on, and all passed but [2063](bugs/bug-361-lapsed-clock.md).
The liars there lie in each epoch as they always have. None has a strategy for the handover itself, and nobody but its author has attacked it.

Probes showed that chance seldom cut the power in a handover's short steps, so the nemesis now aims a cut at a drawn step. Both sets of 500 seeds passed, and so many of them reached each probe:

| | By chance, from seed 470000 | Aimed, from 471000 |
|---|---|---|
| A node enters the next epoch | 151 | 176 |
| Power is cut between the order and the last block | 35 | 103 |
| while that block is notarized but not final | 5 | 61 |
| before the node has its proof | 13 | 59 |
| before the old shares are erased | 13 | 43 |
| A disk is rewound into an earlier epoch | 20 | 24 |
| A liar is retired, and runs on | 41 | 59 |

## What is left open

- The drill's next release encodes blocks and stream slices as this one does, and its migration only adds a row.
- A member that stays cannot change its address without a restart, or its voting key without being replaced.
