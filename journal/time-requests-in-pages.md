# Time requests in pages

**Current.**

The TypeScript client took the time from sources that agreed, so enough of them could keep it in the past (bugs [463](bugs/bug-463-leavers-hide-the-newcomers.md) and [843](bugs/bug-843-stale-proof-of-absence.md)). It now makes [the time request](time-call.md).
Two million pages share the gateways, so that must cost nothing while all is well, and little when all phones wake or a subnet stalls.

## Where the request goes

| Option | Why, or why not |
|---|---|
| A hedged request of its own, not built | It would dial and repeat beside the reads, and most in a stall |
| Before the first read, not built | A page would show nothing, not even a stale state, until it has the time |
| **Wherever a read waits** | The read's hedges already get past silent and lying sources. It has no dials, and one salt serves all reads |

## What it costs

These are the counts that `time.test.ts` demands.

| A page with four watches | Sends |
|---|---|
| has the shop's time, and fresh proofs | no request |
| wakes from sleep | one salt |
| gets only old proofs, and no answer | one request to each of its three gateways in 30 s |

A source that rejects a request which reads wait for gets it again after pauses that double from 0.5 to 8 s. No crowd of real pages was measured.

## What failed

At first every answer raised `fresh.floor`, as in Rust. Three gateways that replayed a state and passed the time request on then left a page with the shop's time without any answer for 120 s, where it had shown that state as stale.
It would also overtake every read under way. So only an answer that reads wait for raises the floor. A client without a trusted time can still be starved so by all its gateways together, which gives an error and no wrong answer.

Keeping the trusted time through a sleep, by counting it on the date, would spare waking phones the request. It was rejected, since the date may have been set back meanwhile.
