# The launch on separate machines

**A record** of the launch's runs on separate machines, up to version 13, and not a decision.

## The question

Does the launch, `--scale 1`, meet the line Wait (hold 200 ms and buy 450; with chaos 300 and 650), and its first target when every user has a connection of its own (500 and 1,000; with chaos twice that)?

One 32-core machine cannot say. The pooled launch fills it, and [separate buyers and their gateways](separate-buyers.md) want about 180 more cores in the first second.
Thirty drivers of 8 cores were too few for them, and 52 were enough but for slow machines. So we take 48, and the 26 hosts on which version 9 was measured.

## Version 9

34bf4dbb had 26 hosts and 8 drivers, and the release profile. It was run once each.

| | look | hold | buy | give | |
|---|---|---|---|---|---|
| calm | 64 | 297 | 657 | 985 | The nodes used 49.9 cores |
| chaos | 86 | 358 | 730 | 1,085 | One of 203 catch-ups was late, at 10.8 s |

## Version 12

These are one run each of 57905c5c, with the quick profile, on EPYC VMs without AVX-512 IFMA. Their tunnels add 2.7 ms to a round trip at the median, and took 0.5 of each host's cores.
Waits are in ms, and are the p99 of the worst window. Everything was answered, and every record passed. *Steal* is the share of a VM's CPU that its own host withheld.

| Seed | | look | hold | buy | give | Median hold | Nodes' cores | Hosts with a mean steal over 10%; the most |
|---|---|---|---|---|---|---|---|---|
| 64001 | calm | 61 | 310 | 662 | 984 | 219 | 59.8 | 5; 31% |
| 64002 | chaos | 106 | 934 | 1,847 | 2,561 | 255 | 65.5 | 5; 45% |
| 64004 | buyers and chaos | 3,274 | 4,699 | 4,704 | 4,821 | 385 | 69.1 | 5; 19% |

The cluster took 164 core-hours. About 70 of those were wasted, since it stood idle for seven minutes between two runs, and we then left out the calm sale with buyers.

**Wait is missed, and version 12 is no quicker here than version 9,** though that ran on another day. We expected better, since one machine gives 218 at a quarter of the load.
No host was much over half busy. Of one calm host's nodes, the state's thread took 31% of the samples, voting 28%, the verifier 19%, clients 14% and checkpoints 6%. No function had over 7%.
So we take what is left to be the length of the path, on slow and interrupted cores, and not a queue. With four nodes faulty, every quorum needs all the other nine, and we suspect that the host with 45% of steal then set the wait.
From 25 s on, no second's holds had a p99 over 655.

### Separate buyers

**The sale does not collapse, but three drivers decide its p99.** Each driver runs its own buyers' gateways, so it has 2% of the users.

| Drivers | Busy | Steal | Highest mean wait over 5 s |
|---|---|---|---|
| 45 | 41 to 55% | up to 19% | under 500 |
| two | 51 and 58% | 34 and 35% throughout | 1,609 and 3,595 |
| one | 53% | 43 to 61% for seven seconds | 3,271 |

The first two recovered while the sale went on. The report could not show any of this, so it now gives each driver's waits.

**Hedges add about a third to the gateways' and buyers' CPU when the subnets are slow.** A call is hedged after 350 ms, which under chaos is about its median wait. A healthy driver was 46% busy late in the faults, and 34% after them.
Buyers dialled 2.1 times each, opened 1.6 connections, and sent 1.11 copies of each request. That is bounded, but it is what fills a machine that has lost a third of its CPU.

In a profile of one driver's first seconds, gateways and buyers took about equal parts. Roughly a fifth of each was pairings, a tenth the kernel's clearing of new pages, and a tenth of the gateways' was calls' signatures, which both tiers check.

| Option | Result |
|---|---|
| Bursts of 4 and 3 ms in the two tiers, in place of 8 and 5 | Measured on a busy machine, with `--buyers --nodes 4 --scale 0.021`, which is one driver's share. Median holds fell from 302 and 300 to 294, but the p99 was 379 and 378 against 366 and 374, on 1.6 cores against 1.5. These are settings, and we left them |
| Hedge calls after 500 ms | Reasoned. A buyer whose gateway swallows calls would wait 90 + 500 + 90 + 350, which is past 1,000, and a quarter of the buyers meet one |
| Serve the newest handshake first | Reasoned. A few addresses that always have a new dial would take every turn |
| Serve handshakes in random order | Reasoned. It lengthens the tail, and the losers of a race are already skipped unless the buyer itself is slow |
| The upper tier trusts the lower with signatures | Reasoned. It saves about 5% of the gateways' CPU, for a new setting by which a mistake lets forgeries through at the gateway's expense |

So we changed nothing in the gateways or the policy. None of these gives a machine back half of its CPU.

## Version 13

These are one run each of 683cf296, with the quick profile. The first three ran at once, on machines of their own. Everything was answered, no catch-up was late, and every record passed.
**These VMs had IFMA, and a yardstick of 32 µs where the last had 40, so the gain over version 12 is not shown to be the code's.** A calm call took 1.68 yardsticks, against 1.83.

| Seed | | look | hold | buy | give | Median hold | Longest hold | Cores: nodes, gateways, drivers | Hosts with a mean steal over 10%; the most |
|---|---|---|---|---|---|---|---|---|---|
| 64101 | calm | 63 | 288 | 606 | 906 | 200 | 376 | 43.1, none, 9.3 | 10; 42% |
| 64102 | chaos | 91 | 407 | 862 | 1,260 | 209 | 903 | 46.1, none, 8.7 | 7; 29% |
| 64103 | bots | 103 | 651 | 1,206 | 1,174 | 245 | 12,301 | 69.4, none, 18.5 | 11; 26% |
| 64104 | buyers | 243 | 504 | 813 | 999 | 265 | 681 | 47.3, 61.6, 58.4 | 7; 43% |
| 64105 | buyers and chaos | 997 | 1,624 | 1,902 | 2,140 | 300 | 10,205 | 50.6, 64.8, 63.1 | 12; 49% |

- **Wait.** The calm *median* is already the 200 that the line allows the p99, on hosts that were a third busy. Voting took 33% of one host's nodes' samples, the state's thread 31%, clients 15% and the verifier 14%, and no function over 4%. More cores would not meet it; it needs fewer trips.
- **Calm buyers** miss by 4 ms, and topups by 2. The worst window is the first, in which many calls wait for three round trips of handshakes. After it no second's holds had a p99 over 465. Buyers dialled 1.05 times each.
- **Buyers with chaos** dialled 1.57 times each. Those of 45 drivers met the second row for every op, with looks of 306 to 414, holds of 896 to 953 and buys of 1,231 to 1,331. The other three had holds of 1,259, 1,490 and 4,792.
  Each of those lost a third to a half of its CPU for ten seconds or more, and had seconds without idle time. **The run still counts as missed.** A real buyer could leave such a machine's gateways, which the driver's buyers cannot.
- **Bots** had 4.0 million calls run. A few people's calls waited up to 12.5 s, and we have not looked into why.

`--subnets 4 --scale 0.25 --buyers` on one machine was not run again, since [its roofline](separate-buyers.md#the-roofline) has not moved.
