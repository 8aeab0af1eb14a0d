# Accounts: one way to share what is short

**Partly replaced:** the allowance for outcomes is now [a bound by gas and bytes](outcome-bytes.md), and the eight fetches for an address are now [32](waiting-room.md).

The rules are under [Accounts](../docs/design/serving.md#accounts). The runs were on a 32-core EPYC (Zen 5) that was doing nothing else, unless
it says otherwise, and each was made once. They used 13 nodes, 3,000 calls and 6,000 reads a second, and 100,000 buyers behind ten gateways.

## The problem

A reviewer attacked the client path from one address, on a shared machine. Each attack found a queue that counted the wrong thing.

| Attack | Effect | What was counted |
|---|---|---|
| 100 idle sockets at each node | none of 150 calls through a gateway was answered | proof memory, by connection |
| 1,200 large calls a second from new keys | none of 148 second calls was answered | recent calls, as a strict priority |
| 1,500 connections that mix forgeries with good calls | 874 of 5,459 calls were lost | signature checks, by connection |
| 48 sockets that subscribe to a module | a gateway grew to 2,730 MiB | subscriptions, by number |
| a replica that sends what nobody asked for | 913 of 1,500 buyers of another subnet could not connect | nothing |
| gateways are paused for 2 s | they never recovered | handshakes were not queued |

## One queue

| Option | |
|---|---|
| Pass the server's cost factor (the address's number of connections) to each queue | Reasoned about. It is the least change, but leaves five queues, and none can then say which address holds most |
| Deficit round robin | Reasoned about. It needs a quantum, and our costs run from 200 bytes to 768 KiB. Work that is measured afterwards fits it badly |
| Start-time fair queueing, as the scheduler and the proofs had | Reasoned about. Virtual time stands still while only new accounts are served, so both needed a debt for new connections |
| **Self-clocked fair queueing, on a path of accounts** | Chosen. Virtual time moves with every item, so new accounts cannot starve old ones. Classes, tenants and addresses are only positions in the path |

The same type drops from whoever holds most, so it also serves as the ledger of memory that is held and not queued. With 50 items waiting,
a push and a pop take 0.45 to 0.58 µs for paths of three to five accounts, and 1.15 µs in the scheduler, which also charges afterwards. That
was the best of 15 on a busy machine. A call meets two such queues, and only at the one node that it was sent to.

For memory that can be held for ever, we evict and do not refuse. A threshold on what is still free, which the proofs had, lets whoever
came first keep what it took, and each new holder shrinks everyone's allowance. A gateway's requests under way still use a threshold,
because a call that has gone upstream cannot be taken back. Half of that room is kept for addresses that hold almost nothing.

A sale of 30 s with `--buyers --subnets 2 --scale 0.1` met the first row (looks 219 ms, holds 360), and with `--bots` the second (233 and 395).
Without bots the replicas took 2.60 yardsticks a call, and the gateways 6.96 an event, or 3.3 cores. So short a sale has a handshake for every third event.
We did not run the older code on this machine, so what accounts cost the gateways is not known.

**The code did not get smaller.** Admission lost about 100 lines. But the queue has 350, the handshakes added 110, and the gateway had shared
nothing by address, which took 550. With the links' budget and the quotas, the product grew by about 1,200 lines.

## Handshakes

The reviewer's prototype had a queue of its own ahead of TLS. We made handshakes a class of the scheduler instead, with a weight of 1 to 3,
which gives the sharing by address and the assured quarter without a second mechanism. We do not refuse a dial because the queue is long,
since one address could then have everyone refused. A dial is reset once it has itself waited 10 s.

**What we got wrong.** We first waited for the socket to be readable, and asked the runtime whether the client had left. Tokio assumes that
a socket it has just accepted is readable, so silent connections began their handshakes. The test of the timeout hung, which showed it. We
now peek for the first bytes, and ask the kernel about the close.

## Admission

Clients that have hardly called cannot be told from one stranger with many keys. So they share by origin, and within an origin by the rough
size of their calls. We decided against an account for each such key: under overload, a call a little larger than the rest would always be
last, and the first to be dropped. The model of bots still gives people at least 99% of their calls at three times the capacity.

We did not refuse calls to unknown cells before they are ordered. A stranger can as easily name a cell that exists, and a replica that lags would
refuse calls to a new one. We first closed the operator's tenant to everyone else, but the simulator keeps cells there, as a user might. It
is now closed only while it has none.

A gateway does not check passes. It would have to follow every tenant's issuer, and check a second signature for each call. Instead a false
pass keeps its place in its address's budget for 4 s. With 20,000 a second at each of eight gateways, buyers stayed at 27% of their limit.

## Fetches

A gateway cannot know what a read will bring, so it expects what the address's recent ones did. We first allowed an unknown address 32
fetches at once (f640e24). The attack with modules then began with 24 MB at each gateway, and looks waited 780 ms, against a limit of 500.
With eight (004a065) they waited 167 ms, though in a later part of a sale, when fewer buyers were still connecting. The price is that one address
gets only eight uncached reads for each round trip from a gateway, unless it is `reserved`.

## Outcomes

They have an allowance of their own, as large as the storage quota. Counted with what is stored, they would stop the very calls that could empty a
full store. We first counted only outcomes that existed, and the drill took a tenant to 138%, because 400 accepted calls were still waiting
for gas. Now each message under way counts as the largest reply (94575ae), and the same attack stopped at 99.6%. So a tenant with a quota of
16 MiB or less can have 1,024 calls under way.

## The pause during `deep`

Every node used to pause once or twice, a few seconds into that attack. It was not `deep`'s doing. The pauses were 5 s apart, like the pins, and
began 15 s after `churn` had rewritten 188 MiB. We sampled three nodes' threads, and found the one that executes in `close` for 0.62 to
0.76 s. A checkpoint had removed its predecessor's files, and releasing the last pin that used them closed them, which is when the file system
frees their blocks. Our first guess, the start of eviction, was wrong.

| `churn` and then `deep` | Looks' p99 in the worst second of `deep` | Worst op, against the second row |
|---|---|---|
| closed in place (four stray threads were running) | 775 ms | 118% |
| closed on a thread of its own (88d1a20) | 200 ms | 44% |

**Still open.** As `churn` begins, the same thread runs for 0.3 to 0.5 s without a break. That stays within the second row, and we have not looked for its cause.
