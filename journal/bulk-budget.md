# One budget for bulk traffic, and yielding the processors

**Current.**

**The problem.** A source sent each asker 6 MB a second, with no total. That was too little on a fast link: a wiped node of four got 12 MB a second. And it was
too much on a thin one: with four wiped nodes and uplinks of 100 Mbit/s, snapshots starved the votes, and holds waited 25 s. Half of a slow download was copies,
since one late piece made its source a suspect, and every request to a suspect also went to a second peer. Apart from all that, nodes that came back
took a third of a crowded machine, and so pushed a sale into a backlog.

**Where it stands.** Downloads fill a link in the simulator, and yielding shortens waits on a crowded machine. **On real links the line Links is still missed.**
The rules are J5, `bulk.one-budget` and `catch-up.yields` in [the design](../docs/design/catch-up.md).

## How to see the link

| Option | Verdict |
|---|---|
| A setting for the link's speed | The operator cannot know what clients leave of it. Not built |
| TCP's own round trips, read by the shell | They include delayed acknowledgements, which are as long as the queue that we look for. Not built |
| Pacing each frame of 16 KiB in the shell | Smoother than whole pieces, but it would not cover backups, and the simulator could not run it. Not built |
| Pings by the replica, and the (f + 1)-th least rise in their round trips | Built. It measures the very path that votes take, and f liars can neither hide a queue nor invent one |

## What went wrong on the way

- **A peer that asked for offers was taken to be replaying.** Voters ask too (J7), and were refused batches. Beside liars, a simulated p99 went from 830 to 1,010 ms. The peer's last header share now decides.
- **Two pings over 16 ms cut the rate** (b1030a60). On a busy machine it then sat at its floor, with a third of the link idle. It now takes three over 25 ms.
- **A ping followed each piece,** and so met that piece in the queue. In a model of a link with 6 MB a second to spare, the rate stayed at 1.
- **A long queue silenced all peers,** which read as no queue, and the rate grew to its limit.
- **Near the end a request was late after 120 ms,** whatever the link. At 20 Mbit/s that made 27% copies, and now 3%.
- **Each timeout doubled the next,** so four silent liars cost 1.8 s where a download took 0.4. The first f no longer do, and it takes 0.8.

## Figures

In a model of one queue, bulk takes 74, 79 and 80% of 6, 30 and 100 MB a second, with a mean queue of 15 to 17 ms. With growth of 8% and a low mark of 15 ms it took 83 to 91%, with a queue of 28 to 31 ms.

In the simulator, a wiped node of four gets 18 of 20, 96 of 100 and 274 of 300 Mbit/s. That tests the requests and not the budget, since the simulator's links never delay a small message.

On real nodes we ran `onsale --subnets 1 --scale 0.125 --link-mbit N`, with four nodes wiped at 5 s, for 22 s at 300 and 45 s at 100. Each run had 16 cores of a separate 32-core EPYC VM, with disks in memory.
**Its host was contended:** its CPUs waited 130 to 190 s for the host's in each set. Each cell lists every run, and they are too few. "After" includes yielding.

| Mbit/s | | Holds' worst p99, s | Looks' | The slowest node serves after, s | Nodes under 70% of their link |
|---|---|---|---|---|---|
| 300 | before | 3.9 | 0.19 | 13.6 | 0, with copies counted |
| 300 | after | 2.1, 2.8, 0.85 | 0.19, 0.21, 0.16 | 17.5, 19.6, 12.4 | 4, 4, 1 |
| 100 | before | 10.6 | 4.2 | 52.6 | 2 |
| 100 | after | 10.1 | 9.7 | 42.4 | 0 |

So at 300 holds wait less and nodes often return later, and at 100 nodes return sooner and nothing waits less. In a run at 300 on a busy machine, a node had its snapshot after 10 s and served after 13.5.
Its link is nearly idle during that replay, which alone takes it under 70%. We do not know why waits at 100 stay long. In a busy run there, nine sources already sent 35 to 50 Mbit/s each of replies and batches with no download at all,
in a burst for each block. Our guess is that those bursts overflow the link's 50 ms by themselves. The next step is that control, with four nodes killed, on a quiet machine.

## Yielding

`onsale --subnets 1 --scale 0.125 --faults chaos --seconds 45` ran on 8 cores of that VM, which its host then left alone. All four runs were of one build (5d217c0e), at the same time, with seeds 1 and 2.

| | Holds' worst p99, s | The slowest catch-up, s | Late catch-ups |
|---|---|---|---|
| without yielding | 6.9, 7.3 | 18.2, 16.0 | 2 of 16, 3 of 19 |
| with it | 1.8, 4.0 | 17.7, 13.9 | 2 of 16, 3 of 19 |

It costs the returning nodes nothing that we could see, but on so few cores some are late either way. A lower priority would be simpler than resting, but only a privileged process can raise it again.
Yielding ends after two thirds of the time that a node is allowed, since a node that rests for ever on a full machine might never return.

## Bugs 92 and 149

[Bug 149](bugs/bug-149-behind-a-busy-subnet.md)'s third case is fixed: a wiped node of a busy subnet of four with 320 MB now serves within 30 s. Its first case, a needed node that has missed over about 70 MB, still takes over 5 s.
[Bug 92](bugs/bug-92-long-replays.md) is unchanged, since that replay comes from the node's own disk.
