# The bridge

**Partly replaced:** an outbox's ids are now [named payments](named-payments.md), and its delivery is now [in attempts](outbox-attempts.md).

A new user's auction house needed a server of its own for every payment, e-mail and login. JSON sent to a node got "the call is cut short", and from Python even a nonce could be had only by
verifying a witness. HTTP from cells was ruled out, since thirteen nodes would hold the payment secret. So the tenant runs [one program](../docs/build/bridge.md), and the protocol does not change.

## What a crash may do to a call

The bridge has one key, so its calls to a cell share one line of nonces. Only the third of these was built.

| Option | What goes wrong |
|---|---|
| Keep nothing, and read the nonce again at each start, as `tess call` does | Calls that the last run sent can still be on their way, or waiting in the state behind a gap. They then take the nonces of new calls, which end as unknown though they never ran |
| Keep only the calls that have idempotency keys | The others still leave such gaps |
| **Sync every call before it is sent, and send the open ones again at each start** | It costs a sync for each group of calls |

The calls and the answers are in `redb`. One thread commits everything that came during its last sync. A store that cannot be written ends the bridge, because a call that is signed and never
sent would hold up all later ones to its cell.

A key keeps one signed call for good. If the replicas turn that call away, the key's answer is "unknown", and the bridge does not sign again: their word is no proof that it never ran.

## The outbox

It is a plain map in the cell, so replicas guard its types, `#[convert]` works on it, and the bridge needs no record of what it has delivered.

- **Ids.** A counter would be a second stored item. The message's `seq` is unique, but a subnet that is restored from a backup gives the same values out again, and the provider would take a new charge for
  a repeat. Hashing the entry into the idempotency key would fix that, and then charge twice if an upgrade converted the entry between two posts. So an id is the block's time, `seq` and a count within the message.
- **The tenant writes the acknowledging method.** One that the SDK exported could only delete the entry. A shop has to learn whether the card was declined.
- **Only 2xx, 400, 402, 410 and 422 are a last word.** With every 4xx as one, an expired secret (401) or a mistyped path (404) would have declined every order.
- **It polls, ten times a second.** A subscription is limited to one page, and a backlog is larger.

## Speed

`crates/tess/benches/bridge.sh` at 670131c5, with the quick profile, in three runs of 6 s on a quiet 32-core EPYC. The bridge called one counter on 13 nodes, at a round trip of 30 ms. The counter rose by the answers, and at most by the calls still under way.

| | A second | p99, ms | The bridge's CPU for each, µs |
|---|---|---|---|
| calls, 1 connection | 7, 6, 6 | 297, 299, 301 | |
| calls, 2,000 connections | 5,870; 6,405; **3,612** | 705, 472, 787 | 165, 161, 202 |
| the same with idempotency keys | **4,066; 3,504; 3,361** | 823, 845, 859 | 212, 241, 224 |
| reads, 2,000 connections | 21,550; 20,738; 21,071 | 188, 176, 216 | 44, 46, 46 |

The aim was 5,000 calls a second. It was met in two runs of three without keys, and in none with them.  Each connection waits for its answer, so the store's syncs, of which a keyed call has two, lower the rate directly.

A later profile, on a machine at a load average of about 60, found a fifth of the bridge's thread in the client, which scanned its 2,000 kept calls for each new or ended one. They are now sorted.
Keyed calls took 188 µs of CPU before, at 2,838 a second, and afterwards 152 µs at 2,631 and 121 µs at 5,690. The rate there follows the machine's load, so **the aim is not shown to be met.**

## Tests

`a_thousand_orders_are_each_charged_once_while_the_bridge_and_a_node_are_killed` places its orders with curl. The bridge is killed a dozen times, and the mock provider fails or drops a ninth of its answers.
Another test offers a webhook over TLS with an untrusted certificate, one for another host, and the right one.

## One key has one author

A key's calls to one cell must arrive in order, so they all go through one node. [That node's share](author-shares.md) was a thirteenth of a block: 461 calls at the maker, and 11.5 million gas in execution. At 17 blocks a second the roofline was so 7,800 calls a second.
The bridge got less than half of that. A batch may overdraw its share at the maker, but execution turns the excess away. That left a gap in the nonces, so the batches behind it were turned away too, and the client started again from one call.

These are calls a second in runs of 4 s, at a load average of 40 to 110. The machine's speed varied by a factor of two, so only the last step is beyond doubt.

| Each step adds to the last | 2,000 connections | With keys | With keys, 4,000 |
|---|---|---|---|
| protocol 11 | 3,332; 3,220; 2,515 | 4,461; 5,161; 3,335 | 5,829; 3,738 |
| (its store and the nodes' disks in memory) | 4,009 | 4,475 | 6,442 |
| (its calls spread over ten cells) | | | 7,485 |
| a lone author may use f shares at the maker | 4,203; 3,425 | 3,609; 4,244 | 4,967; 3,689 |
| HTTP and the connection pool on threads of their own | 3,111; 3,387 | 5,173; 4,184 | 4,036; 4,901 |
| **and f shares of gas** | 6,017 | 4,934 | 6,791 |

We blamed the store's syncs, then the maker's share, then the bridge's one thread, whose profile was flat. Counting the answers by height showed runs of exactly 256, which is how far ahead a nonce may be. A starved run then had 12,240 calls turned away for 13,111 answered.
After the last step, 30 of 120,000 were. The threads showed no gain by themselves. They stay because a keyed call takes about 210 µs of this machine's CPU, which is more than one core at the new rate. They cost reads, which took 43 µs of CPU in one run before, at 17,123 a second, and 77 to 88 µs afterwards, at 14,390 to 19,579.

The f busiest authors now pool their equal parts, and divide them evenly among those that want them. So f liars get what they did, but one liar alone can now take all of that. Early calls keep the unpooled share: they do not count as taken, so each of four liars would have had four shares.
Striping one key's nonces over several nodes was not built. A batch that missed a block would put all the others more than 256 ahead.

The roofline is now what a node seals in a round, 236 KiB, which is 1,600 such calls or 27,000 a second. With 4,000 connections that each wait at least 180 ms, it is 22,000. A round's calls that take over 46 million gas still meet the old gap.
