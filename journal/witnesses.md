# Other subnets as witnesses of a restore

*Current.*

**The problem.** If all of a subnet's disks go back to snapshots, every file is as it was at an ordinary stop. The subnet then obeyed retired keys, and gave a name a second cell ([4003](bugs/bug-4003-a-copied-folder-gave-a-name-two-cells.md)).
A subnet that knew of its restore still obeyed the governors of its backup ([4440](bugs/bug-4440-retired-governors-on-a-restored-subnet.md)), and only them ([4441](bugs/bug-4441-a-lost-handover-needs-a-retired-key.md)). In each case another subnet knew better.

**The decision.** The streams carry it. A peer's head already shows whether this chain has forgotten a slice, and execution already stopped the stream for that. It now also makes the restore certain (rule `restore.witnessed`).
Three things were missing: a slice for each change that matters, a wait for the peers after a pause, and the governors' delegate in the head (rule `restore.governors`).

## The options

| Question | Option | Verdict |
|---|---|---|
| Who remembers the lost blocks? | The other subnets' nodes keep the newest header that they have seen | The plan on bug 4003's page. It needs a message, and a file or it is lost when those nodes restart. Idle subnets see no headers, and an order travels by `tess` and not by a stream |
| | Compare the settings after each pause | A subnet that was down has often just missed an order, so restarts would need an operator |
| | **The peers' states, by an empty slice** | Chosen. It is replicated and certified, and needs no new message |
| Which calls send one? | Every managing call | Built first. Each `deploy` and `create` then opened a stream to every subnet, and a dozen tests of streams saw slices that they had not sent |
| | **Those that change what `realign` compares** | Chosen. A lost cell is a loss like any other, and gives nobody a power |
| How is an answer known to be fresh? | By its date | Clocks may be wrong just then |
| | **It acknowledges a slice that was made after the pause** | Chosen |
| How long does a restart wait? | Until every peer answers | One subnet's outage would stop deploys and new members on all that restart meanwhile, until the governors gave it up |
| | Not for a peer that was in trouble before | It may have recovered in the lost time, and be the only witness |
| | **10 s** | Chosen. Each side must make a block, and is promised to within 5 s. A later proof still closes the subnet |
| Which orders does a restored subnet take? | Only those that a peer proves, or others after some days | A subnet whose only peer is gone would stay closed for days |
| | Those that a peer proves, while a peer is ahead | It needs a proof in each submission, and still a key that may send it |
| | Let the published joining key submit orders | Strangers would get the operator's priority |
| | **While a peer has had more handovers, only its delegate's** | Chosen. `realign` needs that key anyway, and already fetches the lost orders. One rule ends both bugs |

The last choice trusts the present delegate not to submit an order of k retired governors. `tess` submits only the orders that it is given or that other subnets have taken.

## What was wrong on the way

- A subnet whose every round is a pause asked anew in each block, and never heard an answer in time. It now asks once for each suspicion.
- A peer that is in trouble gets no slices, so its head named the old delegate when it came back restored. The head is now written without one.
- So did a head from version 19 ([4801](bugs/bug-4801-an-old-head-named-no-delegate.md)). Each block now writes any head that is outdated.
- A peer that was added after the backup is no witness ([4800](bugs/bug-4800-a-subnet-that-forgot-its-only-peer.md), open).
- The tests of execution share one clock, so among 76 subnets each block came after a pause of 7.6 s.

## The cost

- One slice to each peer for a block with an order, a veto, a recovery, a family, a pass policy or a suspension, and one after each pause of 5 s. So all subnets come to have streams with each other.
- After a pause, managing calls and new members wait for the slowest peer: under 1 s in the tests of execution, and 10 s if one is down. A bridge that has just started waits as long for its first calls with keys, and a search for an absent name waits for every subnet.
- A restore that loses such a call now stops the streams until `tess realign`, though no cell's message was lost.
- A head has one byte more, or 37 once the governors have handed over. The ledger has 10 more.
