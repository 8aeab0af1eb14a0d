# Nine signatures, and streams on credit

**Current.**

This replaces two decisions of [streams.md](streams.md): who signs a slice, and who is sent it.

**The problems.** A review found three, and 50 ms rounds made a fourth matter.

- A subnet believed another on the word of f + 1 nodes. Four liars and one replica that computed wrongly could forge messages.
- A message that could not be decoded was skipped and acknowledged, along with the rest of its slice.
- One unsigned slice numbered 2^60 made a silent partner look up to date for ever. Nothing limited what a node of another
  subnet could send.
- The transport had open lanes, resting lanes, leases, credit, a window, trials, pardons and a resend timer: 12 constants, several
  of which assumed eight rounds a second.

## Who signs

Both designs need n - f nodes. Commit 2f66de9 has both, with `TESS_CERTIFY_SLICES=1` choosing certificates, and 8eb5622 removes
them. Each run is 10 s of the standard, uneven on-sale on 8 subnets of 13, at `--scale 0.05 --pace-ms 60`, on a quiet 32-core
Xeon VM. There were two runs of each, alternately.

| | Replicas' cores | Bytes sent | hold p99, ms | buy p50, p99, ms |
|---|---|---|---|---|
| the threshold certificate, seven checked as one product of pairings | 19.4; 19.1 | 379 MB; 375 MB | 209; 208 | 419, 507; 416, 476 |
| **n - f Ed25519 signatures** | 15.1; 15.4 | 422 MB; 420 MB | 200; 202 | 399, 455; 401, 457 |

Certificates would have removed a mechanism of 160 lines and a tenth of all bytes. They cost four more cores, which is 2.3 ms
for each node and round, and the whole launch must fit on one machine. So the signatures stay. This processor has AVX-512 IFMA,
and without it Ed25519 costs about three times as much. By arithmetic the gap would then roughly halve; we did not run that.

**Nine signatures are not five with a larger number.** With f + 1, whoever had combined a certificate also held enough true
signatures. With n - f, a liar can send a good share with a bad signature, and the certificate comes without an endorsement.

| Option | |
|---|---|
| Count a share only if its signature is good | Reasoned. A node that fetches a certificate whole still has no endorsement |
| Fall back to the certificate | Reasoned. Liars then choose the price, which is the four cores above |
| **Collect endorsements apart, from the honest n - f** | Chosen. A bad signature is the same as silence |

That needs two things. The state keeps its versions from the last endorsed height. And heights without an endorsement count
towards the limit on unsigned heights, or liars could help the quick nodes to leave behind a slow honest one. That last rule rests
on the argument: our simulated story of it also passes with the rule taken out, and we have not found out why.

**What it costs.** In a profile of the second run, Ed25519 on the verifier's thread took 0.7 ms for each node and round, of which
we put about 0.6 down to slices. With five signatures that would be about half. Having only f + 1 nodes check a maker's slices and
attest to them, as for calls, would save about 0.3 ms. We decided against it, because f + 1 nodes of the *receiving* subnet could
then forge a message, which gives back the slack that the nine signatures bought. Parsing the witnesses, which we had suspected, came to
about 0.1% of the machine, so there was nothing to gain by parsing them once.

## Who is sent a slice

Only the next maker has a use for a slice, so the question is how it says so.

| Option | |
|---|---|
| A few carriers for each stream, who put slices in their own batches | Reasoned. It spreads the maker's burst, but adds a one-way trip to each crossing, and a failed carrier needs a timeout |
| Each source node sends its signature straight to the far maker | Reasoned. It saves a one-way trip, for 13 messages a stream and round, which grows with subnets times nodes |
| The maker asks for one answer, timed to arrive just before its block | Reasoned. Two messages, but any margin for error is added to every crossing |
| The maker takes a lease | Reasoned. An idle stream would need renewals for ever |
| **The maker grants credit for three answers** | Chosen. No timer is on the path, and an idle stream is silent |

Credit is also the budget: a slice that was not asked for is dropped unread. The window of 48 slices went, since the receiver
sets the pace. The resend timer became a probe of one byte, so a stream that is only slow is no longer sent twice. We had hoped to
halve the constants. There are 9, and two more for the new budgets, but none depends on the pace or the round trip.

The figures below are from the simulator: 4 subnets of 13, 400 calls a second, a 30 ms round trip, four faulty nodes in every
subnet, and the 10 s after the fault begins. Each cell has two seeds. A crossing call goes to a cell on another subnet and back.
The first two columns have the same consensus, that of 17bc040 at a pace of 50 ms, so only the transport differs.

| p99 of a crossing call, ms (messages for each stream and round) | Lanes, f + 1 | Credit, n - f | And the new rounds of 7d4c794 |
|---|---|---|---|
| no faults | 490; 485 (4.9) | 490; 485 (5.6) | 420; 425 (3.8) |
| crashed | 675; 630 (5.7) | 610; 610 (5.0) | 430; 450 (4.0) |
| delayed by 200 ms | 820; 815 (8.6) | 790; 800 (7.0) | 610; 615 (8.0) |
| `corrupt` | 600; 610 (9.8) | 575; 575 (7.1) | 530; 515 (5.1) |
| `mute` | 800; 815 (4.5) | 800; 810 (5.0) | 860; 785 (3.7) |
| 150 ms round trip, no faults | 2,155; 2,150 (7.0) | 2,145; 2,175 (7.9) | 1,720; 1,745 (4.1) |

So the new transport is simpler, and up to a tenth quicker under faults, but **no quicker without them**: that gain came from
the rounds. With `mute`, a call that stays on its own subnet already takes 550 ms, because its client must try another replica.

**A wrong guess.** We expected four messages for each stream and round at once, and got 5.6. Our reading is that the old consensus gave
notice so early that makers spent their credit and renewed it just before proposing. With the new rounds it is 3.8.

**The maker trims.** A maker asks before the block ahead of its own is notarized, so the first answer repeats that block's
slices. It replaces them by their hashes, which leaves the root as it was. We did not measure this by itself.

**On real nodes**, one run each, shortly after 7d4c794, on the quiet 32-core Xeon VM. Faults last from 10 s to 15 s.

| `onsale` | hold p50, p99, ms | buy p50, p99, ms | Unanswered |
|---|---|---|---|
| `--subnets 4 --scale 0.25 --seconds 30 --faults crash` | 163, 249 | 366, 552 | 0 |
| the same with `--faults lie` | 161, 300 | 365, 576 | 0 |
| `--subnets 76 --scale 0.02 --seconds 10`, with every core busy | 789, 2,129 | 2,473, 4,250 | 0 |

Among 76 subnets a maker still receives about 225 messages in its turn, and sends all the slices to twelve peers. We have not
measured that between machines. If it is the bottleneck there, carriers are the next thing to try.

## What a liar can still do

A partner is judged by whether it sends a slice before that slice is executed. So it can be late by a round and go unnoticed.
We made four nodes of every subnet carry no slices in their own blocks, and send theirs late:

| Late by, ms | 0 | 40 | 70 | 100 | 5,000 |
|---|---|---|---|---|---|
| p99 of a crossing call, ms | 595; 655 | 745; 790 | 735; 800 | 645; 675 | 620; 650 |

From 100 ms they are noticed, and backups take over. The worst is within the 1,200 ms that we allow against such liars. Always
asking two nodes would close most of the gap, for twice the messages at the maker, which is the busiest node among 76 subnets.

## A slice that cannot be decoded

The slice is decoded whole before any of it is delivered, and the stream stops if that fails. We considered recording the stop in
the state. Then a release that can read the message would also need a way to clear the record. Without one, a node learns of the stop by
executing the block, asks only for acknowledgements from then on, and tries once more after each restart.

## The way back

A callee paid for every byte of its answer, including up to 16 KiB of its callers' contexts. Making the caller pay in advance does not
work, because it cannot know how often the callee will forward. So each step is charged, at each crossing, to the tenant that pushed it.
