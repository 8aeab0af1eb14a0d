# How a client gets past replicas that do not answer

**Partly replaced:** the budget for copies is now [paid for by answers](one-queue.md), and the estimate of the time is now [asked of the subnet](time-call.md).

## The problem

Four of 13 replicas may swallow calls, from any moment on. That is 31% of the calls, and the target is a p99 of 1 s in
the very window where it begins, against a usual 250 ms. So there is time for one timeout and one retry, and the retry
has to work. But a subnet that is merely overloaded or stalled also leaves calls unanswered, and there each extra copy
is another signature to check and another entry in a batch. A timer cannot tell the two apart.

## What the client does

**It hedges on evidence.** A request is overdue after the median wait plus a slack (70 ms for calls, 50 for reads; the
older figures below had 1.5 medians, and 100 ms for calls). It is sent again only if a request made *after* it was answered at least that slack ago. Then the subnet works
and this replica does not. The idea is that of TCP's RACK. Without such evidence it waits six times as long, and goes
to one more replica. A client with 16 requests or fewer has nothing to compare with and can overload nobody, so it goes
by the timer.

**It keeps scores.** A miss is a strike, a timely answer halves them, and three make a replica doubted. One read in
256 and [one call in 1,024](faulty-rounds.md) go to a doubted replica, which keeps the probes out of the 99th percentile. We reasoned about benching a replica
for a fixed term instead, and did not build it: four returning together would cost 1.4% of a 10 s window. A probe has
to be a call sent to that replica alone, because a swallower can prove the outcome of a call that another passed on.

**A proven lie** gets a replica ignored for 5 s, and what waits on it moves at once, as it does when a socket breaks.

## The policies, measured

On the model in `crates/client/tests` (virtual time, a round trip of 30 ms, 1,000 calls/s from an uneven crowd), over
the 10 s after four replicas start to swallow. With no faults, p99 is 269 ms.

| Policy | Scores | p99 | Copies of each call |
|---|---|---|---|
| one at a time | no | 1,771 ms | 1.41 |
| one at a time | yes | 720 ms | 1.02 |
| one, then f more | no | 1,553 ms | 1.78 |
| **one, then f more** | **yes** | **702 ms** | **1.09** |
| always f + 1 | either | 269 ms | 5.00 |

On 13 real processes (`cargo bench -p tess --bench pool`; 7,500 calls/s and 15,000 reads/s for 10 s, 30 ms, scores
on). One run each, on a 32-core Xeon VM, at raised priority among other people's builds (load average 70 to 100):

| Policy | Fault, four nodes at 2 s | Calls p50 / p99 | Reads p50 / p99 |
|---|---|---|---|
| one, then f more | none | 223 / 296 ms | 34 / 53 ms |
| always f + 1 | none | 237 / 545 ms | 37 / 162 ms |
| one, then f more | killed | 247 / 520 ms | 34 / 53 ms |
| one, then f more | frozen | 240 / 484 ms | 34 / 59 ms |
| one at a time | frozen | 243 / 760 ms | 34 / 68 ms |
| always f + 1 | frozen | 242 / 458 ms | 35 / 58 ms |

We expected the width of the hedge to matter most. It is the scores: three misses after the first timeout a swallower is
doubted, so even a single retry soon finds an honest replica. Without scores, fanning out would take 2.2 copies of each
call; its budget (half as many extra copies as there were recent requests) does not allow that, and the rest go one at a
time. We keep the fan-out as the default because it does not depend on having enough traffic to learn from. Always asking
five wins in the model, where copies are free. On real nodes they are not, and it had the worse p99 when nothing was wrong.

## Settled on the on-sale

Then all three ran against nodes that really swallow calls: two subnets of 13 at 4,800 calls/s, four of each turning
`mute` at 8 s of 25, on an 8-core EPYC VM. Worst-window p99 in ms and the replicas' CPU in seconds, for two runs each:

| Policy | hold | buy | CPU |
|---|---|---|---|
| one at a time | 760, 788 | 884, 1,063 | 87, 100 |
| **one, then f more** | **774, 750** | **876, 1,127** | **100, 95** |
| always f + 1 | 579, 515 | 1,262, 946 | 125, 122 |

Always asking five buys 200 ms in the one window where the fault begins, and pays a quarter more CPU at all times. The other
two cannot be told apart here, because a busy gateway learns whom to avoid within a few calls; a lone browser cannot, and
needs the fan-out. All three, and the switch for scores, are in `f413734`. Only the fan-out with scores is left.

## What went wrong

- At first each further copy needed fresh evidence, and evidence was a later *time* of sending. The model showed calls
  left unanswered for over 8 s once traffic stopped, and a burst sent in one instant could never overtake itself.
  Evidence is now a later place in line than the request's first.
- The first version verified every proof of outcomes. Reading it again, we saw that a liar could send old, true proofs
  without end, at a pairing each. A proof is now checked only if it speaks of a call that is waiting.
- Patience follows the median up to 4.6 s. When the machine starved the client itself (9 s spent waiting for a core in a
  10 s run), the median was over a second, and with four nodes frozen the worst read took 22 s.

## With rounds of 50 ms

A call's median fell to 156 ms, and its p99 is 30 ms more. One and a half medians and 100 ms was then twice the usual wait,
and a call that met a mute replica took over 600 ms. A call is now overdue 70 ms after the median, and a read 50 ms after, or
a third of the median if that is more. The evidence must be as old. A stall waits six times that, which is as long as before.
Its gain has not been measured on a quiet machine. With a load average over 100, `--subnets 1 --scale 0.05 --faults lie` gave
holds of 773 and 1,195 ms in two runs, at medians of 310 and 269. At a load average of 60 it gave 382 ms, at a median of 189.
`--faults adaptive` gave 2,229 ms there, because the median itself rose to 1.5 s during the last two strategies. We did not run
the old timing beside any of these.

**Fewer replicas for each of many subnets.** A driver that spreads a thin stream over 13 replicas sends a frame for each
request. So the on-sale's pools use 128 replicas over all subnets, or one for every 400 requests a second if that is more. Up
to nine subnets nothing changes. If those in use are all faulty, no answer shows that the subnet works, so an overdue request
widens the set to f + 1 for 2 s. On the model (blocks of 100 ms, 333 calls/s, one replica in use, and it and the next three
failing) p99 was 269 ms if they died, 884 if they paused and 943 if they swallowed, against 269, 481 and 612 with all 13 in use
at 1,000 calls/s. It has not been run on a large network.

## Reads never go back

A read carries the user's newest height, and is checked against it again on arrival, because a reply or another read may
have overtaken it. It is then asked again, of the replica that was first with the newest height; one that lags could lose
that race every time. Holding a user's reads in line would have made each wait for the slowest (reasoned, not built).
A read also carries what the whole process had verified 400 ms before, which is what makes a replica that serves old
state a proven liar.

## Not going back is not enough

Heights that never go back can stand still. A user's reads all go to one replica, so in a process with one user, one liar could
answer for ever from the state that the user saw last, and nothing marked it. Only a subscription followed the time, and each
new one began knowing nothing. The dispatcher now counts on from the youngest certificate that it has verified. A read that
is over 2 s behind that goes to the next source, and is returned as stale once f + 1 sources have nothing better. Block time
can also have been ahead, so f + 1 replicas set the estimate back. Gateways never do.

The same attack found that the client took its next nonce from `NonceUsed`. That is sound for f + 1 replicas, but one gateway of two
could name any nonce, and all of the client's later calls would wait behind the gap, even after a restart from its saved state.
Behind gateways it now reads the nonce, as the TypeScript client does. A TypeScript watch had the opposite gap: it marked an
old proof as stale, but not silence or `Unavailable`, which is what an honest gateway answers when the subnet has stalled (F8).
And `tess` exited with 1, "can never run", when it could not print the result of a call that had run.

## What it costs

The same benchmark, as CPU time of the client's one thread for a call and two reads of 2 KiB, signing included:

| Linger | µs | Cores at 60,000 calls/s |
|---|---|---|
| none | 58 to 66 | 3.5 to 3.9 |
| 2 ms (the default) | 42 to 59 | 2.6 to 3.5 |
| 5 ms | 44 to 51 | 2.6 to 3.1 |

The last column is arithmetic, not a run. With the system allocator, 2 ms cost 58 to 66 µs, a fifth of it in `malloc`.

## Calls follow their replica's reads

Reads already steered *new* calls away from a failing replica. Those under way now move too (`hedge.with-reads`). On the model, with blocks of 50 ms and four replicas paused:

| | The longest call | Copies of each |
|---|---|---|
| by its own timer | 541 ms | 1.084 |
| first copies move at once | 527 ms | 1.047 |
| **any of the first f does** | **312 ms** | 1.045 |

The second row's copies often went to another paused replica that was not yet in doubt. The third at first sent 1.57 copies to a stalled subnet, so it applies only while at most f replicas fail. It has not been measured on real nodes.
