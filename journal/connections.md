# Budgets for connections

**Partly replaced:** sharing by connection is now [accounts](accounts.md).

**The problem.** A review attacked a node as a stranger with no key. One socket that sent pings and never read the pongs grew a
node by a gigabyte every ten seconds. A ping between two fragments reset what a half-read message was charged. Sockets that had
pinged held every place, so that newcomers evicted each other. Reads went on being proved for clients that had gone, and reads of a
height that would never come took everyone's places in a queue.

These had one cause. We had a table of costs for the messages that we had thought of, and counted memory by guessing what a
library's buffers held. A gateway needs the same server, so the replacement is a crate, `crates/server`. Its rules are K1 to K4 in
[docs/replica.md](../docs/design/serving.md).

## Time is measured

| Option | Verdict |
|---|---|
| A cost for each kind of message, as before | It cannot cover what only a library sees: TLS handshakes, HTTP/2 control frames, HTTP parsing. Not built |
| A fixed rate for each connection | A gateway's socket rightly carries thousands of requests a second, and 4,096 strangers at that rate are no limit. Not built |
| Time each poll of a connection's task, and queue fairly when the thread is busy | Built. It needs no rate, and costs two readings of the clock while the thread has time to spare |

Two things were wrong in the first version.

- A task that was still ready queued again only after the next turn had been granted, so a light task got two turns for each of a
  heavy one's, where it should have had twenty. The scheduler's own test found that.
- We thought that measuring would end all estimates. But a request for a certificate takes far less to read than to answer, and
  the answering is done by another task. 600 new sockets, each with one frame of 4,096 requests, held up an honest request for 2.1 s.
  Each request now adds 1 µs to its connection's turn, and a large frame is paid for before it is passed on.

## Memory is counted where it is held

The WebSocket library reserves a frame's whole announced length, never shrinks its buffers, and queues pongs by itself. Setting its
limits would have fixed the two attacks and left the guessing. We kept its handshake and its parser of frame headers, and own the
buffers (about 100 lines). An idle socket now holds none, which a gateway needs too.

When memory is short, the victim is the connection that has held much for longest. "The largest" would often be an honest gateway
with a burst of proofs on their way, and "the idlest", the old rule, is escaped by sending a byte now and then.

## Places

Any single order of eviction fails one of two attacks: a flood of new connections must not evict working ones, and old connections
that keep busy must not evict one that is still in its handshake. So the two kinds compete apart. We did not cap connections by
address, since many buyers can share one. An address that holds many loses its own first, and only when the table is full.

## Results

Node 0 of `tess up --rtt 30` (four nodes) is attacked for about 6 s, while one honest socket from the same address reads a key again and
again. The table gives that read's median and longest wait in ms, which is 30 at rest, and the node's peak memory. It is one run each
on a shared 32-core Xeon VM (load average 20 to 85). Attacks ran one after another on one node, so a peak includes what the allocator
kept from those before; a figure in brackets is mostly that.

| Attack | 76d73a8 | Now |
|---|---|---|
| Pings, with the pongs unread | 484 MB more after 512 MiB | 2 MB more after 1,024 MiB |
| 300 unfinished messages, with pings between the fragments | 1,366 MB more | 248 MB more |
| 4,095 idle sockets and 200 new a second | 0 of 50 newcomers served | 50 of 50 |
| Up to 600 sockets a second that ask for 120 large reads and leave | 33 / 4,185, 8 of 24 refused; 1,393 MiB | 30 / 33; 49 MiB |
| 600 sockets that read a height that never comes | 31 / 54, 34 of 95 refused | 31 / 79, none refused |
| 600 sockets that read 128 KiB without pause | 540 / 605, 5 of 8 refused; 867 MiB | 42 / 97; 474 MiB |
| 600 sockets of small reads | 256 / 942, 4 of 15 refused; 995 MiB | 39 / 176; (471 MiB) |
| 600 sockets asking for the status | 255 / 488; 1,303 MiB | 36 / 82; (452 MiB) |
| 600 sockets asking for certificates | 618 / 1,046; 1,576 MiB | 42 / 214; 515 MiB |
| 600 sockets of pings | not run | 41 / 82 |
| 600 sockets that subscribe 1,024 times over and over | | 48 / 268; (513 MiB) |

None of the honest reads was refused in the last column. The peak is about twice the 256 MiB that is counted, because of the other
queues and what the allocator keeps.

**What it does not do.** Among connections from one address the shares are equal, so a gateway that shares an address with 600 busy
strangers gets a 601st of the thread. Nothing tells them apart but the operator's list. Under attack the thread uses a whole core.

## Deep keys

A read of two very deep keys filled a page with branches, and clients took the honest replica for a liar, because it showed less than
16 KiB of entries. Clients could have counted the witness's bytes instead. But a liar can pad a witness with true branches and show one
entry a page, and clients already shipped would still fail. So the replica now goes on until it has shown 16 KiB. The price is that
such a witness can approach 2 MiB, which the fair queue charges to whoever asked.
