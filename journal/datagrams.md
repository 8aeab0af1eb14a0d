# Datagrams with parity on long links

**Current.**

**The problem.** With World and Links, [a lost packet holds up its link for a round trip](lossy-links.md#what-is-left). In a trace of version 16 at a fifth of the calls, with batches padded to their full size, 5.7% of votes
and 10.1% of batches were over 20 ms late. A prototype without authentication, bounds or fallback made that none, and took a hold's p99 from 1,366 to 1,040 ms. Votes and shares alone gave 1,231.

## A library's QUIC datagrams

Commit 36f5c4dd ran `quinn-proto` 0.11 over one simulated link of 170 ms that loses one packet in 1,000, with a message every 60 ms. Parity was taken to repair every loss, so this is only the wait to leave. Each row is ten seeds of 30 s.

| Offered; the link's rate, KB/s | Controller | Over 20 ms late | p99, ms | Dropped by the full link |
|---|---|---|---|---|
| 110; 37,500 | CUBIC | 9% | 870 | |
| 300; 37,500 | CUBIC | 40% | 5,551 | |
| 110; 37,500 | BBR | 0 | 0 | |
| 300; 37,500 | BBR | 0 | 4 | |
| 300; 200 | CUBIC | 100% | 18,165 | 0.3% |
| 300; 200 | BBR | 78% | 427 | **42%** |

CUBIC takes each random loss for congestion. We had guessed that BBR would be late at an opening, and it was not. But that library's BBR, which it calls experimental, sent everything into a link that was too thin, and lost two packets in five.
Every batch would then be lost, and fetched again. So QUIC would need the same fallback to TCP as plain datagrams do, and add a second handshake on the thread that votes, timers, and an acknowledgement for every 3 to 15 packets.

## What we built

| Question | Answer | Not chosen |
|---|---|---|
| Which ports? | The TCP connection's own two, in a connected socket for each link | One socket for the node. Strangers could fill it, one peer's flood would drop the others' datagrams, and addresses would need to be agreed |
| Which keys? | Exported from the link's TLS, one for each direction | A handshake of their own |
| Congestion? | A circuit breaker: on loss, lateness or silence the link goes back to TCP | A stated rate, which is one more setting and is wrong when a wiped node fills its link |
| Which links? | Those within a subnet, from a round trip of 50 ms | All. On a short link a repair costs less than a round, and a stream takes fewer system calls |
| Which code? | One XOR for 16 chunks, interleaved | Reed-Solomon. By arithmetic XOR leaves 1.3 losses in 10,000 groups, and the batch is then fetched |

A forged datagram cannot be charged to the peer, or anyone who guessed the ports could use up its budget. So 64 of them close the socket, and the link stays on TCP until its next connection.

## What it gains

On World with Links at a subnet's full load, rounds take 177 to 181 ms where TCP alone gave 205 to 211, and holds' p99 about 1,090 where it gave 1,273 to 1,309. That includes the wider window of `making.room`.
[Copies of TCP's bytes](copies-in-datagrams.md) were the rival design, and that page has the runs.

An outside check found that a path which drops only long datagrams never tripped the breaker for long, since probes were short. Calls' median doubled there. A probe is now as long as any datagram.

## What is left

- Streams between subnets still go by TCP, so a buy's two crossings can each wait for a repair.
- A firewall that begins to drop datagrams loses about 0.7 s of a link's messages, which consensus then sends again.
- A NAT that changes ports differently for UDP and TCP leaves the link on TCP.
