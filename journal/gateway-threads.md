# A gateway with a thread for each core

## The problem

With a connection for each buyer, the launch took 62 cores of gateways beside the nodes' 47. A profile showed that TLS was at its floor, and that the cost was the fleet: 288 processes of one thread, each a fifth busy, with its own
cache, wake-ups and pairings. A request took 476 µs there, and about 110 in one busy process. 79% of reads missed the cache, since any newer height voided it.

## The design

The sockets are shared out between *connection threads*, which do TLS, frames, decoding and encoding. All that connections share is on the *main thread*, as it was, without a lock: the budgets, the cache, the feeds, the
checks of signatures and the pool. The two sides exchange one batch for each burst. With one thread, both run on it.

| Option | Why not |
|---|---|
| A whole gateway on each thread, sharing the verifier, the cache and the limits | Each thread needs its own pool. An eighth of the launch on 8 threads is 0.6 requests for each frame to a replica, against 4.5 with one pool (calculated). Feeds and fetches would be repeated too |
| One state behind a mutex | A turn holds it for milliseconds, and every thread's sockets would wait |
| `SO_REUSEPORT` | The kernel spreads one address over all threads, so it gets a share of each. A second gateway on the same port would also start without an error |
| Every thread accepts | Each dial wakes every idle thread |
| Places and buffers counted across threads | A thread could then be over the limit with nothing of its own to evict. Equal parts need no rule for that. The price is that one address can use only one part |

These were reasoned about, and not built.
