# One way to dial

**Current.** It replaces the rules for dialling of [connection storms](storms.md), [slow gateways](slow-gateways.md) and bugs [60](bugs/bug-60-silent-partition.md) and [93](bugs/bug-93-dials-run-out.md).

## The problem

A client could dial in five ways: a race, a hedge, a search, a hurry and a probe. Only the first two counted under its budget. So it had up to seven connections and dialled 24 times a minute, where three and two were promised ([bug 125](bugs/bug-125-more-connections-and-dials.md)),
and a good gateway beside three bad ones had 2.5 s to answer (bug 93). The rules were written in Rust and in TypeScript, and the two shared nine cases that compared a count of dials. Under a rush, the silence of busy gateways sent the crowd to the replicas after 20 s.

## The design

One function, `next`, says where any request goes: to a connection that it has not been to, or to a new one if the budget and the three places allow. A place is freed by one list (`dials.turn`).
The new idea is the **turn**. Each connection keeps its place for 10 s, so a slow source needs no probe beside it. Searches, probes, the pause for crowds, the memory of hurries and the rule for dials that block each other are gone.

We kept every fault test of both clients as it was, and derived the constants from them.

| Constant | At least | At most |
|---|---|---|
| the gap between dials, 3 to 3.5 s | 3 s, or gateways that all take 3 s to open draw a fourth dial | 4.5 s, for an answer within 5 s of a partition's end |
| the turn, 10 s | 9 s, for a call that takes that long to send | under 12 s: TCP repeats a SYN after 1, 3 and 7 s, and the next try must come within 5 s of that |
| the third dial of a race, 340 ms | the second needs about 110 ms to open | about 350, for a look past two frozen gateways in 500 ms |

## What was tried, or ruled out

| Option | Result |
|---|---|
| Gaps that double to 8 s, as a busy gateway would like | A client cannot tell a busy gateway from a partition. Only a dial shows that one has ended, so bug 60's 5 s forbid it. We also held bug 125's seven dials in 55 s to be impossible, which is [true only of dials that hang](bugs/bug-125-more-connections-and-dials.md#seven-dials-in-55-s) |
| Two dials, and the third only after 3 s | By arithmetic, 0.8% of the events of the storm `faulty` meet two frozen gateways first. They would wait 3.5 s, which spoils the p99 of holds in about half of the runs. Not built |
| The third dial replaces the first | It never cuts a healthy second dial short. But a busy gateway's queue holds about 0.3 s of dials, so the first would be closed just as its turn came. Not built |
| A whole turn for each of the first three connections | Built. They are dialled together, so a fourth gateway waited 10 s, and one fault test of 18 failed. So the newest of them yields after 3 s, and is come back to |
| One gap for gateways and replicas together | A dial to a replica then delays the next to a gateway to 7 s, past bug 60's limit. Replicas have a gap of their own, twice as long, and share the free dials and the three places |
| No pings | Three live gateways that swallow a call look like a partition, and would be dialled for ever |

## The recorded exchanges

Rust plays 17 named and 80 drawn scenes in simulated time without jitter, and records each dial, close, request and ping with its millisecond. TypeScript must give the same record.
Of 1,500 drawn scenes, 184 differed at first, for two reasons that no earlier test had shown. TypeScript timed a source from its first copy of a request, and Rust from its last. Rust took an `Accepted` in the same proof as the verdict for an answer of its own, and so learned a wrong limit.
Six of the 1,500 still differ, and none of them is in the file. In each, several requests are answered in one millisecond, and the two clients take them in another order.

## The drills

[The waiting room](waiting-room.md#the-other-drills-and-what-is-left) has the quiet runs of `storms` and `browsers`. The first full run of `storms` was void, since gateways waited for a core for 33 to 86% of the time in six scenarios of eight. Of the other two, `far` passed.
`faulty` had looks of 491 ms and `tickets` of **507** against 500, with 12% of waiting. By arithmetic a first read past two frozen gateways takes about 475 ms, where it took 458, so that scenario has little margin. If it misses on a quiet machine, send a hedged read in its dial's URL too, which saves a round trip.

## What it costs

- Gateways whose dials all hang send a request to the replicas after 2 minutes, and not 20 s. That is beyond the default wait, so only a watch or a caller with a longer limit gets there. Gateways that refuse still send it at once.
- Past four gateways that swallow, each further one takes 3.5 s, where it took 2.5.
- A gateway that needs over 10 s can still lose its place. [No rule serves every slowness](bugs/bug-93-dials-run-out.md).
- The read of a subnet's members (`sources.members`) still has a connection of its own.

## What is left

`paging.rival` is still two algorithms: TypeScript runs a rival read, and Rust starts again elsewhere. Rust's `solo` is used only by the driver, and could move there.
