# Connection storms

**Partly replaced:** the rules for dialling are now [one way to dial](one-way-to-dial.md).

## The problem

With two million separate buyers, some gateways that had been short of time for a moment stayed short after the faults had
ended. The [first client policy](client-policy.md) caused that. Every request had a budget of its own, each round closed its
connections and dialled two more, and a request that had tried the gateways went on to the replicas. A dial costs a gateway as much
as three reads, so a crowd that was kept waiting made the work that kept it waiting. The report hid this, because it counted only
connections that opened. The same fixed limits took a slow link for a dead gateway: a map of 430 KiB could not be read at 0.9 Mbit/s.

## The design

**Dials belong to the client, and not to a request.** [The policy](../docs/design/client-policy.md) follows from that. A buyer makes about
five requests, too few to learn a retry ratio from, so it gets a fixed budget of three dials and then waits. Gateways cannot rely on
that, so they also queue handshakes and skip those whose client has left ([connections](connections.md)).

A request with no open connection does nothing but wait for the client's race, so connecting and hedging are separate mechanisms.
The primary is not stored: it is the best source that has an open connection.

| Option | Why not |
|---|---|
| Always hedge to one source at a time | In a prototype, holds took 1,171 ms with two swallowing gateways of twelve. A source that has answered before does get this |
| Refuse a dial that has waited 100 ms | A browser cannot tell a refusal from a crash. In the prototype holds took 9.2 s |
| Learn the distance from the gateways' handshakes | The race leaves only one of them, and one source must not set the limits |
| A number of seconds in `Overloaded` | It would change the bytes of `/v1`, and a WebSocket shows a page no headers. The client's own rounds serve instead |

## What the drill measured

These are runs of [`drill storms`](../testing/drills/README.md#storms) on a quiet 32-core EPYC, with 17,000 buyers at four gateways.
Recovery is the time from the trigger's end until every second's looks and holds meet the second row.

| Gateways paused for 2 s | Recovery, at 0.15 core each | Dials for each buyer | Recovery, at 0.25 core | Dials |
|---|---|---|---|---|
| neither change | never, twice | 15.6 and 17.5 | never | 13.7 |
| the gateways' queue alone | 5 and **10 s** | 2.0 and 2.5 | 2 s | 1.7 |
| both | 4 and 3 s | 1.6 | 2 s | 1.5 |

### The limit decides three scenarios

The drill first limited each gateway to twice its mean use without a limit, which was 0.15 core. But most buyers arrive early, so a gateway
uses about 0.12 core in the second second and 0.09 in the sixth. The cold start, at half the limit, is then a true shortage for
most of the run: in its worst second 56 and 61% were answered, against a limit of 90. No policy for clients can cure that.
The scenarios' limits came from a prototype that ran at 0.25 core, where every scenario passes, and the control still collapses.
We wrote the calibration before we saw this, and left it to [a second reader](changed-tests.md#the-calibration-of-drill-storms), because the
test had failed. That reader found it wrong, and gave the limits that the prototype had met. With U the use in the fourth to the sixth second
of the run without a limit, they are 2.5 U for the stall, 1.3 U for the cold start, and 2.25 U for the rest. The drill now uses those.

The cold start also showed a cliff. A gateway resets a dial that has waited 10 s, and its buyer then goes to the back of another
queue, so the slowest waits jumped from 10 to 21 s.

### What a gateway should do in a stall

A gateway used to hold requests in silence while its subnet was stalled. So every buyer waited at three gateways, and a buyer with
only a call never learned why, and would have gone to the replicas after 20 s. We built both designs (63602e4 holds, d6519dc refuses),
and ran four variants side by side, once each, at 0.15 core with all nodes stopped for 10 s.

| The gateway | The client asks again after | Recovery | Slowest look | Gateways' memory |
|---|---|---|---|---|
| holds requests | 2 s | 8 s | 15.9 s | 671 MiB |
| holds requests | 5 s | 8 s | 18.8 s | 646 MiB |
| refuses after 3 s | 2 s | 8 s | 14.8 s | 481 MiB |
| **refuses after 3 s** | **5 s** | 7 s | 16.7 s | 470 MiB |

"Slowest look" is the worst second's p99. We chose the last, mostly for what it tells the client. Its cost is that a waiting buyer may
hear up to 7.5 s late that the subnet is back. (A test then showed that such requests could reach 20 s, and dial a replica, after the
stall had ended. So the first good answer now brings them all forward. No run on this page had that rule.) We had guessed that refusing would cure the slow recovery, and it does not: the first hedge
must ignore what gateways say, or two liars could hold a buyer, so each buyer still dials three times. The queue of those handshakes is what
drains so slowly. The differences are within the noise: holding also gave 6 s, refusing with 2 s gave 10 and 11 s, and the chosen variant
9 and 15 s. The three slowest of those reused a limit that an earlier build had measured. At 0.25 core it recovers within the first second.

## What it costs elsewhere

`onsale --buyers --subnets 2 --scale 0.1` on the same machine, at `f52a8b3` and `9804f16`. Every run met its row and freshness.

| | Look, ms | Hold, ms | Slowest event, s | Gateways' cores | Yardsticks an event | KiB a buyer | Replicas' cores |
|---|---|---|---|---|---|---|---|
| no faults | 225, 231, 222 | 370, 376, 366 | 1.0 | 2.8, 3.0, 2.9 | **5.8, 5.8, 5.3** | 13 | 5.3, 5.4, 5.3 |
| the same, pooled | 43 | 203 | | | | | 5.2 |
| `--faults crash` | 328, 325 | 785, 783 | **16, 18** | 3.3, 3.2 | 6.5, 6.1 | 18 | 5.1, 4.9 |
| `--faults lie` | 341, 327 | 847, 785 | **25, 19** | 3.7, 3.1 | 6.7, 5.7 | 18 | 6.3, 5.4 |
| `--faults adaptive` | 331, 321 | 937, 852 | **19, 26** | 3.5, 3.1 | 6.1, 5.9 | 18 | 8.2, 6.7 |
| `--bots` | 286, 235 | 527, 391 | 1.2, 0.8 | 4.3, 4.0 | 4.4, 4.3 | 14 | 7.7, 7.4 |

With one 8-core EPYC VM for the gateways and buyers of `--subnets 1 --scale 0.05`, started cold, and one for the nodes, everything was answered.
The worst window had looks of 288 ms and holds of 440. The gateways used 1.6 cores, the buyers 2.2 and the replicas 2.4.

The slowest events are probably the price of the budget: a buyer who has spent three dials on faulty gateways waits about 8 s for a fourth.
When every gateway is dead, a client now takes seconds to reach a replica, and when all are silent it takes over 20 s.

A first read is cut at 16 KiB, so a map between that and 128 KiB now takes two requests the first time. A seat map of 500 is smaller.
In `drill browsers` the 430 KiB map took at most 6.0 s at 1 Mbit/s, of which the bytes alone need 3.5 s.

## Changes to the driver

- Each buyer connects from its own loopback address. Gateways share by address, and one address made `connect` slow beyond 14,000
  connections. This makes the driver cheaper, and is the one change that could shorten a wait.
- `dials` counts every attempt. `connections` and `handshakes` mean what they did.
- A buyer is told its round trip, as a page can measure its own. At the usual 30 ms that changes nothing.
- A buyer takes a stale answer for none, and its clock runs on. It used to accept the newest of three.
- A `resend` still goes to another gateway, unless the buyer may not dial. Bots dial without a budget.

## The gateways' CPU

**The aim was 3.8 yardsticks an event, and we missed it.** That figure was 149 µs on a Xeon whose yardstick is 39 µs. This EPYC verifies a signature in 27 µs,
and is no quicker at system calls and cache misses. So `b89e352`, which set the aim, takes 5.41 yardsticks here. On the same seed it used 163 s of CPU,
and the present code 170 s. The handshake queue and the accounts therefore cost about 4%.

| Cores, of 2.5, in mid-sale | kernel | TLS | calls' signatures | allocator | runtime | certificates | the rest |
|---|---|---|---|---|---|---|---|
| | 0.78 | 0.25 | 0.24 | 0.20 | 0.15 | 0.09 | 0.77 |

No function has over 5%. We guessed that cold caches were most of it, since each of 18 processes wakes 125 times a second for about eight events.
So we tried longer bursts, once each. The machine's speed drifted by a seventh between the runs, so the last column divides by the replicas' CPU.

| Time between bursts | Look, ms | Hold, ms | Gateways' CPU over the replicas' |
|---|---|---|---|
| **8 ms** | 225 | 370 | 0.53 |
| 10 ms | 233 | 378 | 0.52 |
| 16 ms | 243 | 383 | 0.50 |

The guess was wrong. Twice the burst saves 7%, and uses up most of the 25 ms that looks have to spare, so we kept 8 ms.
