# Buyers whose gateways are slow

**Partly replaced:** searches and the pause for crowds are now [one way to dial](one-way-to-dial.md).

**The problem.** When [a sale with separate buyers](separate-buyers.md) was short of CPU, each buyer dialled 6 to 12 times, and waits grew to over 20 s. **They are now halved, and the collapse is not gone.**

All runs are `onsale --buyers --subnets 1 --nodes 4 --scale 0.06 --gateways 10 --cell-kib 1 --seconds 10` on eight cores of a busy machine. Those carry `--scale 0.045`, with 1.07 dials each and holds of 572 ms.

| | Dials each | Holds' p99, s |
|---|---|---|
| 2aa230a9 | 6.0 | 21.7 |
| A slow race lengthens every limit, and pauses dials (`limits.slowness`, `dials.crowded`) | 5.1; 6.0; 6.1; 6.9 | 19.8; 22.3; 23.8; 30.7 |
| that, and no search in the first 9 s without a connection | 5.1 | 25.3 |
| those, and any timer that fires late is put off | 2.7 | 13.7 |
| those, but with no race at all for 9 s | 1.8 | 8.3 |
| **the second row, and a late timer puts off only dials, for up to 4 s** (`limits.own-delay`) | **3.0; 2.9** | **14.5; 14.2** |

The three rows before the last are in 453b8e4e. Without a race, one dead gateway costs its buyers 9 s. If every late timer were put off, a liar could delay hedges by keeping the client busy.

**Our first guess was wrong.** We blamed the hedges after a fixed 350 ms, and the second row mends those: with all gateways slow, a buyer that has a connection dials no more. But it gains nothing here. Only one dial in six had ever opened,
so nearly all came *before* a buyer's first connection, when it has measured nothing.

By the samples in X25519, gateways began over twice as many handshakes as buyers finished. A buyer that is short of CPU is slow to end its race, so the losers get their turn too. That slowness is the one thing that it can measure.
Real buyers have their own processors, so **this rule helps the driver more than it will help a real sale**, where it serves only slow devices.

**What it costs.** A client whose timers are late, as in a background tab, takes up to 4 s to get past a dead gateway. Three slow liars in one race can delay a request's first hedge by 10 s. Neither `--buyers --faults chaos` nor the drills `storms` and `browsers` were measured with these rules.

**What is left.** A browser cannot see that a handshake is under way, so a gateway that takes over 200 ms still draws three dials. We kept the 350 ms for a buyer that has seen no slowness: it makes 1.8 calls, which is too few to learn from.

Both clients now play the nine exchanges of `crates/client/tests/exchanges.json`. Writing them showed that the pause was counted from before the handshake, which used much of it up.
