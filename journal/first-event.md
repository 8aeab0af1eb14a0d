# A new buyer's first event

**Current.**

**The problem.** [The launch with separate buyers](gateway-workers.md#the-whole-launch) had holds of 1,384 ms, and 1.66 dials for each buyer's 1.05 connections. Nobody had timed the steps, or counted the dials by cause.
**That line is still missed, as far as we know.** This page removes one small wait, and shows why the clients' limits stay.

All runs had one subnet of four, on eight cores of a shared machine, and a driver with temporary timers. Each row is one run.

## The steps

| Median and p99, in ms | TCP | TLS | WebSocket | A look, whole |
|---|---|---|---|---|
| the round trip | 30 | 30 | 30 | |
| with CPU to spare | 32, 38 | 38, 46 | 39, 47 | 117, 159 |
| while the host withheld CPU, about a quarter when we looked | 44, 169 | 107, 433 | 61, 187 | 217, 795 |

With CPU to spare a connection takes 109 ms against a limit of 90. The difference is the gateway's bursts of 8 ms, and the driver's naps.

## Dials by cause

| For each buyer | First | A race, after 200 ms of handshakes | A call's hedges | A read's | A resend | Connections |
|---|---|---|---|---|---|---|
| CPU to spare, rounds of 150 ms | 1 | 0 | 0.003 | 0 | 0.009 | 1.01 |
| CPU withheld, rounds of 150 ms | 1 | **0.51** | 0.35 | 0.05 | 0.005 | 1.01 |
| CPU withheld, the usual rounds | 1 | **0.74** | 0.28 | 0.05 | 0.005 | 1.01 |
| one core of gateways, at three times what it can carry | 1 | **5.8** | 0.007 | 0.013 | 0.001 | 1.00 |

The middle rows look like the launch: many dials, and hardly any more connections. **Races lead.** We had guessed hedges. Both follow from machines that lack CPU, and a buyer with healthy servers makes next to none.
The last three runs were void, since the players were short of CPU too.

## The limits stay

| Option | Result |
|---|---|
| A call is overdue after 450 ms, and not 350 | Built, and played beside the present limit with six gateways and `--faults crash`. Dials fell from 1.14 a buyer to 1.08, but **holds rose from 929 ms to 1,042,** which misses the second row. Without faults there was nothing to gain. It is one constant in `solo/limits.rs` and in `limits.ts` |
| A race begins later | By arithmetic, 30 ms at most. [A look past two frozen gateways](one-way-to-dial.md#the-design) needs the third dial by 350 ms, and the second needs 110 to open |
| No race once TCP or TLS has got through | A browser cannot see either |
| A later race if the first event is a call | It would fit a hold's limit. But a real page reads first, so only the trace would gain |

So neither client has changed.

## One burst fewer

A client's first bytes come with its dial. A gateway's thread registered the new socket, found nothing to run, and slept for a whole burst before it polled its sockets. It now polls them once after taking its dials, which is one system call.
A test counts the pauses. The driver's own distance hides this wait, since it connects half a round trip before its first bytes arrive. So these sales had `--rtt 0`, and 280 dials a second.

| ms, two runs each | TLS: median | Its p99 | A look: median | Its p99 |
|---|---|---|---|---|
| version 18 | 5.7, 5.4 | 15.5, 15.6 | 19, 17 | 34, 41 |
| this, in the dev profile | 5.1, 5.1 | **10.0, 9.7** | 21, 21 | **29, 29** |

We expected 8 ms for every connection, and the change's commit says so. **Only the tail gains.** Our guess is that the driver's first bytes are still a millisecond or two late, and that other work often makes the runtime poll anyway.
The median look was 2 to 4 ms worse. The two builds' profiles differ, and we did not separate that. At five times the load the noise hid any difference.

## A gateway's CPU

One gateway with workers took 5.5 yardsticks an event, when half of the events were a buyer's first. Workers had three quarters of that.
Of their time, TLS's handshake had 30%, and system calls 27%. In the handshake, X25519 had 13, ML-KEM 4 and the signature 9. We found no waste to remove.
Its pool has [the changes of any pool](pool-cpu.md). Their gain in a gateway was not measured.

## Rush

`drill rush --scenario workers` ran once with version 18's gateways, which have the fix for [bug 3544](bugs/bug-3544-requests-wait-behind-a-crowd-that-leaves.md). The load average was 140, and other programs shared the gateways' one core. **It was void,** with 23 players short of CPU.

- Neither its ramp nor its rush broke a promise, and the ramp left nothing unanswered. Those were the two failures of that bug.
- The ramp's best rate was 5,976. The rush's worst 5 s had 14% of that, and all were served only after 180 s. So 196,295 events were too late, and buyers went on to the replicas after their two minutes.
  An unrelated sale on other cores collapsed in about the same minute, so the run says nothing of the line's limits.

A standard sale of 9,000 events a second, for 12 s on one core of gateways, was less disturbed. It answered 2,641 to 3,281 in every second after the first, and everything in the end.

On a quiet machine, 3edafb86 first had 66% of the best rate in its worst 5 s, where version 17 had once had 84%. We took that for a loss, and ran the two in turn. None of these runs broke a promise, or left an event unanswered.

| | The best rate | The worst 5 s, % (90) | All served after, s (110) |
|---|---|---|---|
| 98e1ef2c | 5,029; 5,335; 5,518 | 71; 69; 86 | 107; 96; 107 |
| 3edafb86 | 5,038; 6,075; 5,595 | 95; 60; 85 | 92; 115; 98 |

So no loss is shown, and the line is still missed. The ramp's best rate varies by a fifth, and sets both the load and the mark: the newer code's worst run had the highest.
