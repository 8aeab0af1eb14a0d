# Copies in datagrams

**Not chosen.** It was built and measured, and commit cd165a25 has it. [Datagrams with parity](datagrams.md) are as quick on World's links, and far better on thin ones.

## The problem

On World's links, which lose one packet in 1,000, each loss holds up its TCP connection for a round trip of up to 300 ms. So 6% of votes and 10% of batches came late, and rounds took 205 ms where the distances allow about 175.
BBR adds to that: it starts a sale with a cold window, and all but stops every 10 s to measure. [The earlier page](lossy-links.md) has those measurements.

## Options

| Option | Bytes | What else it needs | Verdict |
|---|---|---|---|
| Datagrams in place of TCP, with one XOR for 16 | +7% | Encryption, congestion control, a repair for double losses, an order between two paths, and a way back to TCP | A prototype without any of those gave rounds of 175 and holds of 1,040, at a fifth of the calls. It was built in full at the same time as this |
| QUIC's datagrams, from a library | +7% with parity | A second handshake for each link, and all of the above but the first two. Its datagrams wait for its own congestion window | [Measured elsewhere](datagrams.md#a-librarys-quic-datagrams) |
| QUIC's streams | 0 | A way back to TCP | A loss still costs its message a round trip. Not built |
| Datagrams first, and TCP for what is not acknowledged | +7% with parity | Acknowledgements, timers, and a window of its own | Not built. It is the next step if the bytes ever matter |
| **TCP as it is, and a copy of its bytes in datagrams** | **+90%** | A keyed hash, and a rule for when to stop | Built |

The copy is of TLS's own bytes, with their offset in the stream. The reader merges the two beneath TLS. So order, encryption, framing, budgets and repair all stay as they were, and there is no fallback to get wrong: TCP never stops carrying everything.
Each path is the other's parity. A byte is late only if both lose packets within one round trip.

The datagrams use the connection's own addresses and ports. That needs no new address in the network file, and the kernel drops strangers' packets. Behind a translator of addresses they do not arrive, and the link works as before.

**Congestion.** A copy is sent only of what TCP's socket has taken, which is at most 128 KiB ahead of what it has sent. So copies never exceed TCP's own rate for long. On a full link they would still take half, so they stop when TCP measures a queue or heavy loss.
Those two thresholds are reasoned, and tested only with made-up readings.

## What it gains

`onsale --subnets 1 --scale 0.125 --cell-kib 1 --sites world --link-mbit 300 --seconds 25 --seed 82110`, which is a subnet's full load. 643c4ce7 and that with this change alone ran in turn on a quiet 32-core machine without IFMA, with the quick profile.

| ms | TCP alone | With copies |
|---|---|---|
| a round: median | 205, 206, 211 | **181, 181, 178** |
| its p99 | 301, 299, 363 | 236, 237, 244 |
| a typical hold | 853, 874, 870 | 792, 784, 781 |
| holds' p99 in the worst window | 1,273; 1,273; 1,309 | **1,104; 1,130; 1,102** |
| that of the worst site (aim: 1,250) | 1,441; 1,435; 1,450 | 1,300; 1,349; 1,350 |
| that of the first second | 1,414; 1,446; 1,502 | 1,309; 1,307; 1,312 |
| looks' p99 (aim: 500) | 499, 548, 559 | 532, 551, 515 |
| the nodes' cores | 4.1, 4.3, 4.3 | 4.5, 4.7, 4.7 |

Nine tenths of the bytes were copied, and half of the copies came before TCP's. That is far more than losses explain, so most of it must be BBR's pacing. Part of the extra CPU is for the 14% more rounds.

In the slowest 1% of holds the reply took 226 to 263 ms, where it typically took 50. That was not the links' doing: a pool sent its traffic to far replicas.

## Against parity

The same sale for 20 s, with the seed 82111. e13f7407 has parity, and cd165a25 is that with copies in its place. The host withheld 548 s of CPU during the third run of copies.

| ms | Parity | Copies |
|---|---|---|
| 300 Mbit/s: a round | 181, 177, 177 | 178, 179, 202 |
| holds' p99 | 1,090; 1,094; 1,092 | 1,086; 1,095; 1,299 |
| the worst site's | 1,274; 1,389; 1,349 | 1,257; 1,385; 1,441 |
| packets, in millions | 1.27, 1.26, 1.25 | 1.54, 1.57, 1.49 |
| 60 Mbit/s: a round | 189, 188, 194 | 215, 211, 235 |
| holds' p99 | **1,329; 1,328; 1,263** | 2,666; 2,395; 3,470 |
| looks' p99 | 626, 618, 648 | 3,146; 2,140; 3,838 |

**The rule for when to stop failed its first real trial.** On 60 Mbit/s nine tenths of the bytes were still copied, so TCP between nodes saw neither the queue nor the loss that the rule waits for. The harm fell on the replies to clients, which share a node's link and which no peer's connection measures.
A tighter rule might mend that, but copies would then at best equal parity, for twice the bytes. Their merit was that they lose no message and need no way back. That was not worth it.

## A wrong guess

The first test asserted that some copy overtakes TCP in a short, light sale. None did: its 300 packets met no loss, and single packets are not paced. It now asserts that copies are sent, and the merging has tests of its own.
