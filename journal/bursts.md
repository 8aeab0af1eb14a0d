# One frame for a burst

**Current.**

## The problem

A lane of the driver wakes every 10 ms with about 110 requests. We expected it to send three or four frames, one to each replica in use. The nodes' counters showed nine, and 16 or more in an overloaded sale.
Doubling the driver's linger halved the frames, and took the nodes' API threads from 6.8 µs a call to 4.9. So a frame costs a node about 200 µs: its thread wakes with cold caches, three times with the delay line.
But a longer linger is part of every wait.

## The design

**`frames.bursts`.** A request chose its replica by a hash of its user, so a tick's requests were spread over all the replicas in use. In a busy pool they now borrow the hash of the tick's first request.
Over time each replica gets the same share as before. Nothing else in the pool changes, since hedges, scores and the line of waiting calls all choose by that hash.

Three things had to be kept.

- **Evidence.** A request is hedged when a later one has been answered. A burst's evidence is the next burst, so only a pool that has been busy for a whole window does this. One large burst, with nothing after it, is still spread.
- **Order.** A call that follows its user's last to that cell within the median wait goes the same way.
- **Spread.** Our first design let a follower borrow for as long as it kept sending. Twenty busy keys that began in one burst would then have stayed on one replica for ever. A loan now ends, and such a user goes by its own hash.

**While calls wait in line** there were two more sources of small frames. The line's 500 credits a second were shared out continuously, so they became 500 frames of one call, and the pool woke every 2 ms for them. They now go to one replica at a time, for 20 ms.
The pool also lets a sixteenth of the line's wait pass between frames, up to 25 ms.

## What each gains

The machine was shared, and its host withheld up to a quarter of the CPU, so sales in turn differed by more than any change. Each row below is therefore **two sales at once on the same eight cores**, with one subnet of 13 each, the same seed and the same nodes.
The figures are the frames that nodes receive for each call, their API threads' µs for a call, and the driver's µs for an event.

| Sale | Compared | Frames | API threads | Driver | Hold: median, p99 |
|---|---|---|---|---|---|
| `--scale 0.07` | without bursts | 0.296 | 7.2 | 32.6 | 212, 399 |
| | with | **0.135** | **4.2** | **28.3** | 211, 392 |
| the same, another seed | version 18 | 0.295 | 6.7 | 33.8 | 200, 331 |
| | this, and [the next page](pool-cpu.md) | 0.135 | 4.1 | 28.4 | 197, 378 |
| `--scale 0.2`, overloaded | bursts and turns of credit | 0.298 | 6.6 | 24.8 | |
| | and the longer linger | **0.127** | **3.7** | **21.2** | |
| the same, two seeds | version 18 | 0.572, 0.528 | 5.0, 6.0 | 24.1, 25.5 | |
| | all | 0.118, 0.135 | 3.3, 3.5 | 18.4, 19.8 | |

So a call costs each node about **2.5 µs less**. The turns of credit were not measured apart. Two overloaded sales share the cores by their threads, so their rates of answers show no gain: 6,958 and 6,578 a second, against version 18's 7,499 and 6,356.

## What it costs

A faulty replica now holds whole ticks, and their evidence comes a tick or two later. These are the worst window's p99 with `--scale 0.04 --seconds 35`, again side by side. The cores were full in the first three.

| | `chaos` | `chaos` | `chaos` | `lie` |
|---|---|---|---|---|
| holds: version 18, this | 398, 473 | 493, 513 | 677, 462 | 374, 389 |
| looks | 100, 102 | 66, 67 | 88, 95 | 49, 58 |

A look may wait up to 10 ms longer there. The holds differ by less than their noise, but three of four were worse.
While one tenant's calls wait in line, a pool's other requests to that subnet wait up to 25 ms longer.

## Tried or reasoned, and not kept

| Option | Result |
|---|---|
| A linger of 20 ms | Measured: the same saving on the nodes, but a median look of 45 ms for 39 |
| Half as many lanes | Measured once, overloaded: 0.26 frames a call for 0.37, but the driver ran 870 ms late, where it had run 30 |
| Reads go with the calls to the coming maker | Reasoned. It would save a third of the frames that are left. But all reads of a round would be with one replica, and so have no evidence until the next |

A trace of one lane's writes now shows 481 frames a second with ticks of 5 ms. 354 are a tick's calls or its reads. Most others are a resend, which must go elsewhere, or a read that was overtaken.

**Repeats waste less than frames.** At twice the load that the nodes could carry they received 370 bytes for each call that was offered, against 417 in a calm sale, and checked each answered call 4.6 times, against 4.1.
