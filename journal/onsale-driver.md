# The on-sale driver

**Current.**

**The problem.** It must sign, send, verify and record 180,000 events a second on the machine that also runs the nodes, and
every millisecond that it is late counts against them. All figures are from a 32-core Xeon VM that was shared with builds and
other runs, at load averages of 60 to 220, so they are rough.

## Threads follow subnets, not users

The first plan gave each thread some users. Then every thread talks to every node, and a node gets one small frame from each.
But nonces are per cell, and a cell is on one subnet, so a thread (a *lane*) can take one subnet's events and still keep each
user's order. Only that was built. A busy subnet gets several lanes, split by user.

**Wrong guess: 25,000 events a second for each lane.** At `--subnets 2 --scale 0.25` that is 16 µs an event and 0.35 of a core,
which looked safe. The driver ran 6.3 s late in one run and 0.66 s in the next. The scheduler's statistics showed why: each lane
ran 40% of the time and queued for the other 60%, because a thread on a full machine gets its fair share and no more. Lanes now
take 12,000 a second and ask for a higher priority, which only root gets. The two changes were not measured apart. At the full
180,000 a second (32 nodes, some overloaded, so with retries) the driver then used 4.0 cores and was 22 ms late at its worst p99.

The profile is flat: signing takes about 15%, hashing witnesses 12%, the seat map's digest 3%.

## How long requests gather

One 12 s run each, at `--subnets 2 --scale 0.1`:

| `--linger-ms` | Worst p99, look | hold | Replicas' cores | Driver's | Yardsticks |
|---|---|---|---|---|---|
| 2 | 81 ms | 342 | 6.2 | 0.5 | 2.06 |
| 10 | 87 | 351 | 6.5 | 0.4 | 1.90 |
| 25 | 83 | 329 | 6.1 | 0.4 | 1.83 |

We expected fuller frames to save the nodes much more. The differences are within this machine's noise, so 10 ms is a guess at
the middle and not a measured best.

## The record

Postcard takes 60 bytes an event: 322 MB for 30 s of the launch load, which was checked and reported on in 4 s. JSON would be
about four times that (not built). A look keeps a digest of its map that is a sum over seats, so the checker can keep it up to
date seat by seat. An entry is written by its destructor, so no way of ending can leave an event out. The reports are made from
the record alone.

## The standard trace

- Subnet 0's double share comes from dealing it more popular ranks, so Zipf's law still holds exactly, and from drawing more of
  its users.
- Buys follow holds whether or not those succeeded. Otherwise they would avoid section 0 once it is sold out.
- A party that considered three places before trying a taken one succeeded in 77% of holds at the smallest scale, too near the
  80% allowed. With two it is 70% there, 64% at scale 0.01 and 61% at 0.2; for buys 68%, 68% and 63%.

## What the checker found in the driver

Its list of promises counts the heights of a buy's steps as seen by the buyer. The client library knows only the wallet's
height, so a buyer's next look could have missed the sale. No run had shown it. The driver now tells the client those heights.
