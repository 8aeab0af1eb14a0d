# Copies in datagrams

## The problem

On World's links, which lose one packet in 1,000, each loss holds up its TCP connection for a round trip of up to 300 ms. So 6% of votes and 10% of batches came late, and rounds took 205 ms where the distances allow about 175.
BBR adds to that: it starts a sale with a cold window, and all but stops every 10 s to measure. [The earlier page](lossy-links.md) has those measurements.

## Options

| Option | Bytes | What else it needs | Verdict |
|---|---|---|---|
| Datagrams in place of TCP, with one XOR for 16 | +7% | Encryption, congestion control, a repair for double losses, an order between two paths, and a way back to TCP | A prototype without any of those gave rounds of 175 and holds of 1,040, at a fifth of the calls. Not built further |
| QUIC's datagrams, from a library | +7% with parity | A second handshake for each link, and all of the above but the first two. Its datagrams wait for its own congestion window, which is half of the problem | Not built, so this is reasoning and no measurement |
| QUIC's streams | 0 | A way back to TCP | A loss still costs its message a round trip. Not built |
| Datagrams first, and TCP for what is not acknowledged | +7% with parity | Acknowledgements, timers, and a window of its own | Not built. It is the next step if the bytes ever matter |
| **TCP as it is, and a copy of its bytes in datagrams** | **+90%** | A keyed hash, and a rule for when to stop | **Chosen** |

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

## What stands in the way

The rounds are now as short as the prototype's. **The line World is still missed, at its worst site and for looks.** In the slowest 1% of holds, the reply takes 226 to 263 ms where it typically takes 50, and the way into a block 430 to 460 where it takes 250.
Both of those steps include the link between a pool and a replica, which has no copies. We have not shown whether losses there or the pool's choice of a far replica are the cause. Links between subnets have no copies either.

## A wrong guess

The first test asserted that some copy overtakes TCP in a short, light sale. None did: its 300 packets met no loss, and single packets are not paced. It now asserts that copies are sent, and the merging has tests of its own.
