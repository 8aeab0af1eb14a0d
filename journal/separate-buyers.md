# What a separate buyer costs

**Partly replaced:** the fleet of gateways behind upstream pairs is now [worker processes](gateway-workers.md).

**The problem.** `onsale --subnets 4 --scale 0.25 --buyers` should meet the launch's target on one 32-core machine, and [it collapsed at a quarter of that load](fuller-frames.md#separate-buyers) on 16 cores.
**That row is still missed.** One machine now carries `--scale 0.1`. Waits are in ms, and are the p99 of the worst window.

## The roofline

In the first ten seconds every second event opens a connection. This is the CPU for an event, in µs, from one profile of b30a5155 at `--scale 0.05` on a busy machine. Its buyers dialled 1.45 times each, so it is somewhat high.

| | Kernel | TLS's cryptography | Pairings | All else |
|---|---|---|---|---|
| buyers | 103 | 146 | 37 | 197 |
| gateways | 108 | 63 | | 161 |
| upstream gateways | 10 | | 8 | 31 |

Only the check of the gateways' certificate can be shared between buyers. The rest of the cryptography and the kernel are 380 µs an event, or 17 cores at the row's 45,000 events a second, and more in its first seconds. The nodes want ten
or more. So the row needs all other code of gateways and buyers to be nearly free, and none of that code has a function of over 3%. We stopped aiming at it, and removed what was plainly waste.

## The changes

| Change | What it gains by itself |
|---|---|
| A first read goes in the socket's URL (`socket.early-read`) | Looks: median 168 to 126, p99 252 and 263 to 202 and 211 |
| A gateway's burst skips the fair queue unless it outlasts the sleep before it | The queue and its clock fall from 6.3% of a gateway's samples to 3.4% |
| *Driver:* one machine's players share each height's pairing | 471 samples to 105, with 16 players |
| *Driver:* the gateways' TLS certificate is verified once, and only the handshake's signature every time | P-256 falls from 1,991 samples to 1,029, of the buyers' 17,800 |
| *Driver:* buyers have no priority over their gateways | Holds of 5,900, not 21,000, in one sale that is too large for its six cores |
| *Driver:* a player reads only its own events and measures no yardstick; every 16 gateways have an upstream pair | Not measured apart |

These are single runs or pairs on a busy machine. The first two rows come from the same runs, with old and new gateways under one driver.
**The driver's rows are no gain of the product,** and a buyer without priority also dials more slowly than a real one when CPU is short. Compare figures only under one driver.

- **The early read.** We first meant the client to leave out the ordinary copy, which would also save a packet. But a client cannot tell whether a proxy or an older server has dropped the parameter, and the subprotocol header, which is
  acknowledged, fails a browser's connection if it is not. So the client sends both, and the server drops the second. Calls do not go early: a client must know whether a call may have left, and a `GET` should change nothing.
- **The priority.** We took the collapse for a lagging driver, but the driver was only 19 ms late while its buyers dialled 12 times each. Players ran at nice -10, as pooled lanes do, so every redial took CPU from the gateway whose slowness had caused it.
- **Huge pages.** Zeroing them was 5% of the samples in one profile. With `MIMALLOC_ALLOW_THP=0` one run had looks of 205 against 239, for 7% more CPU. It ran second, on memory that the first had touched, so we changed nothing.
- **Making key shares before the sale** would save the buyers about 5% by the profile. It was not built.

The policy itself moved from the driver to `tess_client::solo`, beside the pool's. It is still only a state machine for a new key: it has no sockets of its own. [Later work](slow-gateways.md) holds it to the same exchanges as the TypeScript client.

## On one machine

02189bff and 98fa0dfe ran in turn on a separate 32-core EPYC VM without AVX-512 IFMA, with `--subnets 4 --seconds 10` and the seeds 41101 to 41103. The second has all the changes but the priority. Buyers' sales had `--cell-kib 1`.
The host withheld 822 and 56 core-seconds from the first pair, and under 8 from any other run.

| Sale | | 02189bff | 98fa0dfe |
|---|---|---|---|
| `--buyers --scale 0.06` | look | 8,837; 284; 319 | 3,045; 243; 262 |
| | hold | 11,276; 461; 476 | 3,583; 461; 461 |
| `--buyers --scale 0.1` | look | never; 321; 311 | 249; 247; 261 |
| | hold | never; 546; 524 | 470; 472; 499 |
| | buy | never; 879; 832 | 763; 760; 848 |
| | buyers' cores | 9.5, 8.4, 8.6 | 6.8, 6.8, 7.2 |
| | gateways' cores | 5.5, 6.1, 6.1 | 5.9, 5.9, 6.2 |
| `--bots --scale 0.25`, pooled | hold | not run | 1,252; 394; 392 |
| | buy | not run | 2,060; 789; 764 |

Nothing on this page touches the sale with bots. The gateways' saving is within the noise here.

With 16833a93, alone on a machine with IFMA, `--scale 0.1 --faults chaos` met its target, with holds of 889 and buys of 1,164. **`--scale 0.25` had holds of 22,530.** Its buyers dialled six times each, and everything was answered.

## A question for separate machines

Does the launch, `--scale 1`, meet its target when every user has a connection of its own, calm and with chaos?

One 32-core machine cannot say. At `--scale 0.1` its buyers use 7 cores and its gateways 6, so the launch needs 130 for them in its first ten seconds, and about 180 in the first second, when nearly every
event opens a connection. The smallest cluster that leaves them a quarter to spare has 30 drivers of 8 cores, beside the 13 hosts that keep a subnet's nodes apart.

### The answer is no

Each run had 1.93 million buyers for 60 s, on 8-core EPYC VMs without IFMA whose traffic goes through tunnels. Each driver also runs its own buyers' gateways. Together the runs took about 166 core-hours.

| Build, seed | Hosts, drivers | Faults | Look | Hold | Buy | Medians | Unanswered | Dials each | Cores: nodes, gateways, buyers |
|---|---|---|---|---|---|---|---|---|---|
| 98fa0dfe, 41201 | 13, 30 | none | never | never | never | 1,563; 5,565; 6,715 | 258,712 | 11.8 | 70, 96, 102 |
| 5b921151, 41203 | 26, 60 | none | 17,557 | 14,463 | 14,351 | 87; 319; 656 | 0 | 1.7 | 68, 82, 66 |
| 5b921151, 41204 | 26, 60 | chaos | 8,156 | 17,703 | 19,286 | 93; 441; 1,004 | 0 | 2.7 | 81, 106, 82 |
| 081cd575, 41205 | 24, 52 | none | never | never | never | 87; 301; 609 | 31,695 | 1.3 | 65, 77, 62 |

1. **Our sizing was wrong.** Every driver was full from the first second, and none recovered before the sale ended. **The checker reported 18 violations.** The printed ones are calls that ran but have no outcome in the record, and five users' balances.
   Six requests were still waiting a minute after the sale, and outcomes are kept for 90 s, so we think that those buyers came too late for theirs. We did not confirm it. The other three records passed.
2. Five drivers' hosts withheld 38 to 58% of their CPU, and the buyers of four were already waiting three to twelve times as long as the others at 8 s. A driver has 1.7% of the buyers, who know only its gateways, so one slow machine decides a p99.
3. Four drivers lost 32 to 49%. But that is not all: the *median* hold passed 1,000 in eight seconds of the sale, and one catch-up of 205 was late. Some hosts lost up to a fifth of their CPU, beside the four faulty nodes. We have no profile.
4. This run left out ten machines that had been slow. **In the first ten seconds, holds had a p99 of 720 to 1,400,** with a median of 420. A call is hedged after 350 ms, which is close to its usual wait here, so we suspect the hedges.
   From 11 to 48 s, each second's p99 was at most 178 for a look, 538 for a hold and 861 for a buy. At 49 s one driver became fully busy, with a tenth of its context switches, and its loopback connections timed out. It alone fell behind. We suspect the machine, but cannot show it.

The next run should give gateways machines of their own, and let every buyer know all of them, as a real sale would. The driver cannot do that yet.
