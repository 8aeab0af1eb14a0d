# Gateways

**Partly replaced:** one thread for a process is now [a thread for each core](gateway-threads.md), and many gateways on one machine are now [worker processes](gateway-workers.md).

## The problem

The on-sale's driver sent two million users down a few shared sockets. Real buyers each have a connection of their own. A
node holds 4,096, and a request that comes alone costs it four to seven times as much as one in a full frame, before TLS.

## What we chose

A gateway is the node's API server in front of the Rust client. Both existed, so the new code is only what lies between:
budgets, signature checks, shared reads, cut-down proofs and fanned-out subscriptions.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Threads | one a process, until [each core got one](gateway-threads.md) | Many: a process may have only so many open files, so there are many processes anyway, and one thread needs no locks |
| A gateway in front of another | the same dispatcher, with gateways as its sources | A plain forwarder: it would need its own retries, hedges and failover |
| Which replicas | f + 1 at a time, and one is replaced every 10 s | Fewer: all of them could be faulty, and then no answer shows that the subnet works, so the hedge waits six times as long |
| A forged call | rejected, and it holds its share of the budget for a second | Closing the socket: other users may share it |
| Where signatures are checked | in every gateway | Only in the last: a call's id leaves out its signature, so a rejection of a forgery would reach those who wait for the real call |
| Rejections | passed on once two replicas agree | Retrying as a client does: a bot sends once, and the gateway would multiply its load |
| A subscriber's first update | a read | The feed's newest proof: it may be 2 s old, or below the height that the subscriber has seen |

## A stranger must not discredit honest replicas

The dispatcher was written for a client that trusts its own requests. A gateway's come from anyone.

- Every rejection was a strike against the replica. Calls to a cell that does not exist would have had all honest replicas
  doubted. Now a rejection that blames the request counts only if another replica then answers it.
- A read names a least height. One that names a height in the future makes every replica say `Stale`. So a gateway never
  asks for a height that it has not seen, and gives that reader `Stale` itself.
- A page with few entries was a lie, and its replica was ignored for 5 s. But deep keys fill an honest witness with
  branches. We first judged a page by the size of its witness instead. A liar can pad one, though, and a reader could no
  longer rely on any range but the first. Now replicas never break off before 16 KiB of entries, and the rule is as it was.

Calls with early nonces still cost an honest replica strikes, since it is silent about them. When hardly any replica is
trusted the dispatcher uses all, so this can take away a gateway's scores, and cannot take away its replicas.

## Measured with separate buyers

`onsale --buyers --subnets 2 --scale 0.1`, with 16 gateways and two upstream ones, on a quiet 32-core Xeon VM, built without
link-time optimisation. One run each. A short run has more handshakes for each event, so compare only rows of one length.

| Change | Seconds | Worst p99: look, hold, buy | Gateways' CPU for an event |
|---|---|---|---|
| a timer gathers requests for 8 ms; rounds of 120 ms | 14 | 228, 576, 1,198 | 302 µs |
| the whole thread works in bursts 8 ms apart; rounds of 50 ms | 14 | 221, 362, 576 | 247 µs |
| the same, and the driver's players nap | 60 | 228, 367, 572 | 149 µs, or 3.8 yardsticks |

In the last run 195,320 buyers met the first row, and all reads were fresh. Gateways took 12.7 KiB a connection. The replicas
used 6.2 cores, against 6.1 in a pooled run of 15 s, whose holds took 184 ms. A first event pays 96 ms of handshakes, so the
worst window is the first, and reads have only 17 ms to spare there.

**We aimed at 3 yardsticks an event, and missed.** By the profile a handshake costs about 290 µs, which is 54 µs of the 149. A
third of it is X25519, ML-KEM and the signature, and the rest is spread over the kernel, TLS, HTTP and first touches of memory.
Checking signatures in both tiers costs about 15 µs. Nothing else stands out.

- **Bursts.** A gateway of 12,500 buyers gets a message every half millisecond, and woke for each. Waking was 14% of its
  time, and left its caches cold for the rest. Now the thread sleeps whenever it runs out of work, and the timer is gone.
- **One upstream gateway at a time.** We first used both, so that one's answers could show up the other. That halved the
  requests in a frame. It also never avoided a bad one, because one source was too few to count as "enough are trusted".
- **Trusting the upstream gateway** saves each of the 16 a pairing for every height of every subnet. By arithmetic that is
  0.8 of a core, or 44 µs an event. We did not run the other way.

With faults there is no quiet run yet. Among other people's builds (load average over 100), `--subnets 1 --scale 0.008
--gateways 6 --faults lie` for 34 s met the second row with every read fresh: looks 335 ms, holds 942. Two drivers on one
machine, with `plan --buyers --scale 0.002 --faults lie`, passed the checker and missed it: looks 1,159, holds 1,432.

## What went wrong

- The first run collapsed: waits of 9 s, and five connections for each buyer. The machine was shared, and the gateways got a
  quarter of the CPU that they asked for. The test certificate was also P-384, whose signatures doubled a handshake's cost. But
  the collapse is real. A buyer whose handshake takes 200 ms opens two more, so **a gateway that is short of CPU for handshakes
  gets three times as many.** Nothing damps that yet but the policy's rounds. Give gateways cores of their own.
- A gateway in front hedges by sending a call again. With one upstream gateway the repeat went over that socket's budget, and
  its rejection ended the original. A repeat now needs no room.
- Every pool gave a user the same replica. So a buyer who hedged to two more gateways could meet the same mute replica thrice.
  Each pool now has its own seed.

## What an operator sees

A newcomer pointed a gateway at dead nodes, at an upstream with an unknown authority, and at the address `nonsense`. Each time its log
said only "serving". The client library knew why, and logged it at debug level, because a dead node fails twice a second.

- Each upstream now has a state, and only a change of state is logged. An answer makes an upstream reachable again, and a handshake
  does not, or one that hangs up at once would fill the log. Lies are logged at the first, second, fourth and so on.
- The certificate is read again at SIGHUP. We did not watch the files, because a chain and its key are not replaced at one instant.
- `tess` uses gateways only if no node takes a connection within a second, or if told to. Going to gateways first, as browsers do, would
  be simpler. But a new client learns how fresh a state is from 2f + 1 replicas, and from only two gateways.
- The storefront draws a seat from its certified outcome until the subscription has passed that height. A read after each outcome
  would have been less code, but it costs a round trip, and a read for every call of the sale.

## Changes to how the driver times and counts

- With `--buyers` the driver adds the buyer's round trip itself, to the bytes under TLS, so no handshake can go uncounted.
  Its timers round up to a millisecond, and a player naps for 0.8 ms when idle. Both count as wait. The naps are there because
  on one machine a gateway pays for waking whoever it writes to, which was 9% of its time. They flatter its CPU only in that.
- The pooled driver's reads carry the newest height that any user had verified 400 ms before, so their freshness can hardly
  fail. A separate buyer has only its own check. A test turns that off, and freshness then fails against a replaying gateway.
- The yardstick was the median of 15 samples, and read 39 and 56 µs in two of these runs. It is now the least of 60 short
  ones. That makes every cost in yardsticks the same or higher.
