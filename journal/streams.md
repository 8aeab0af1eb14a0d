# Streams, and what they cost among 76 subnets

**Partly replaced:** the f + 1 signatures and the lanes are now [streams on credit](stream-credit.md), and many busy streams now have [carriers](carriers.md).

**The problem.** Every subnet has a stream to every other, and under an even load each stream has a slice in each round.
The first design paid for each stream in each round, however little it carried: 13 parcels packed, sent and received,
and a pairing at the maker and then at every voter, both on the round's critical path. A prototype had checked 75
certificates in 22 ms. Between small virtual machines it had spent 0.12 ms to send a lone message and 0.3 ms to receive
one, which for 75 of each is another 31 ms. A round is 120 ms, and a node has one core.

## Why the maker carries parcels

This was reasoned, not measured. A call reaches a block through a batch that is sealed ahead, spread and attested, which
takes 45 ms. A buy crosses twice, so parcels that went the same way would add 90 ms to it. The node that receives a parcel
cannot know whether others have it too, so each would be in up to 13 batches; or else one node would be given the duty, and
its failure would need a timeout. The maker knows exactly what the chain lacks, takes what came a moment ago, and is
replaced in each round without anyone having to decide that it failed. The price is that it sends all of a round's
parcels to twelve peers, at once.

## Why lanes join equal indices

Any node may be the maker, so any must be able to get the stream. All to all would be 975 connections a node. One lane a
node is 75, and of a stream's 13 lanes at least 5 join two honest nodes, with no timeout to find out which. A node whose
partner fails takes a second lane (L3) but never gives up the first, so liars cannot draw everyone to themselves.

## Who signs a parcel

| For 75 parcels | Checking | Bytes a parcel | |
|---|---|---|---|
| threshold certificates, checked together | 22 ms | 48 | the first design |
| the same as one aggregate | 13 ms | 48 | prototype only |
| certificates, checked by f + 1 nodes who attest | 22 ms at five nodes | 48 | reasoned: adds a hop to each round |
| **f + 1 Ed25519 signatures** | about 2.5 ms | 332 | 375 signatures at the prototype's 6 to 7 µs |

A threshold signature is for clients, who should need one key and few bytes. A subnet already knows every node's key, and
can take f + 1 signatures, since an honest node signs only what it executed from a finalized block. They ride on the
header's shares, so they cost no message and no delay. The sender checks them once for each height, or one liar's bad
signature would get honest senders taken for liars.

**What was given up.** Forging a parcel used to take 9 of 13 keys, and now takes 5. Five liars could already fork the
subnet. But a replica that computes wrongly signs its wrong header before it learns better, so that four liars and one
such replica could endorse it, where they could not have certified it. It has to count as one of the four. Signing only
after the certificate would close that, for another broadcast and 15 ms in each crossing. There is no fallback to the
certificate: whoever combined one from shares has f + 1 true signatures, and a node that fetched it whole skips a height.

## Who is sent a parcel

Twelve of a slice's 13 parcels go to nodes that will not make the next block.

| Option | Messages a stream a round | |
|---|---|---|
| all lanes open | 13 | the first design |
| one or two lanes, whose ends put parcels in their own batches | 1 or 2 | reasoned: 45 ms a crossing, and with four faulty at each end half of all lanes are dead |
| the maker asks when it learns its rank | 2 | reasoned: it has 75 ms of notice at best and none when rounds run back to back, so under load no answer would be in time |
| **the maker asks a round ahead** | about 3.6 | needs the beacon a round early |

The beacon's share for the round after next rides on the same vote as before, so the notice is free, though an attacker
gets it too. A request buys parcels, not time: a lease would run out while an idle maker waits for work, and the next
message would wait 1.5 seconds. Only a lane's own receiver can make it rest, and resending ignores a rest, so the argument
from 5 honest lanes stands.

Resting has a price under faults. A maker of rank 1 has asked for nothing, and a node learns that its partner is dead only
after its next turn. So at first lanes rested only when more than 12 streams were busy ([now 2](beacon.md)), where they cost more than a broadcast; at
launch size nothing changes. A quiet stream never rests, since asking each round would cost more than its 13 parcels.

**A wrong guess.** At first a lane began to rest at its node's turn as maker, which we took to come every 13 rounds. A
simulated stream still sent 1,169 parcels against 2,158. Three nodes were on the bench, where no turn comes, and chance
kept another waiting for 9 seconds. Now a crowded node collects at once from any lane that is not resting.

## Measured

Commit 3844d52 has all three designs: `TESS_CERTIFY_PARCELS=1` chooses certificates, and `TESS_BUSY_STREAMS_MAX=999` keeps
lanes open. Its certificate runs also pay for making endorsements, about 0.1 ms a round. d99a36f removed certificates from
parcels; resting lanes were measured at 063d2d0. Every run is 10 s of the standard, uneven on-sale, on a 32-core VM that other
work was using too.

With 120 calls/s a subnet and rounds paced at 300 ms, nearly all runs fitted the machine. They are
[plotted](earlier-benchmarks.md#growth). Each cell is CPU µs, messages and bytes for a call and a replica, then buy's worst p99.

| Subnets of 13 | Certificates | Endorsements | And resting |
|---|---|---|---|
| 2 | 400, 2.33, 510; 1.05 s | 366, 2.32, 525; 1.05 s | 366, 2.31, 519; 1.07 s |
| 8 | 520, 2.59, 778; 1.08 s | 406, 2.59, 874; 1.06 s | 408, 2.61, 863; 1.06 s |
| 16 | 622, 2.77, 1,048; 1.14 s | 422, 2.73, 1,234; 1.08 s | 424, 2.58, 960; 1.08 s |
| 32 | 479, 2.91, 1,480; 18 s, and a 7 s stall | 449, 3.07, 1,674; 2.9 s | 441, 2.92, 1,323; 2.4 s |

Endorsements are the gain: they make CPU nearly flat, for up to 18% more bytes. Resting takes back a fifth of all bytes and
a twentieth of the messages, and no CPU that shows on loopback, where a message is cheap. It stays for what 75 busy streams
should cost between machines, which these runs do not show.

The first runs were at 300 calls/s a subnet and the usual pace, while the machine was much busier.

| Subnets × nodes | Design | Cores it got | CPU µs, messages, bytes a call a replica | buy p50, worst p99 (ms) |
|---|---|---|---|---|
| 2 × 13 | certificates | 2.7 | 343, 2.47, 512 | 326, 713 |
| | endorsements | 2.4 | 307, 2.50, 534 | 331, 683 |
| | and resting | 2.5 | 324, 2.46, 525 | 327, 701 |
| 8 × 13 | certificates | 11.4 | 367, 2.57, 745 | 664, 864 |
| | endorsements | 9.7 | 312, 2.63, 847 | 586, 718 |
| | and resting | 9.8 | 317, 2.61, 841 | 590, 719 |
| 16 × 13 | certificates, twice | 17.1; 9.8 | 272, 1.43, 767; 156, 0.78, 604 | 2,997, 6,332; 8,273, 14,041 |
| | endorsements, twice | 11.5; 8.0 | 184, 1.71, 807; 128, 0.68, 444 | 2,847, 4,660; 4,828, 7,601 |
| | and resting, at 3844d52; at 063d2d0 | 8.8; 16.8 | 141, 1.23, 543; 268, 2.64, 833 | 3,022, 4,641; 920, 1,397 |
| 32 × 13 | certificates | 8.6 | collapsed | 79,262 events unanswered |
| | endorsements | 13.1 | 105, 0.35, 326 | 7,069, 14,259 |
| | and resting | 15.0 | 120, 0.31, 258 | 5,911, 13,027 |
| 76 × 4 | certificates | 14.7 | 161, 0.42, 698 | 21,355, 31,677 |
| | endorsements | 17.4 | 191, 0.52, 781 | 2,545, 9,481 |
| | and resting | 16.1 | 177, 0.43, 533 | 3,582, 8,589 |

Up to 8 subnets no lane rests, so the last two designs differ only by noise. From 16 on, every run was short of processors.
Rounds then stretch, which makes each call look cheaper, so those rows compare only by their waits, and roughly. The
collapsed run also failed the checker's rule that a subnet keeps finalizing, with gaps of 7 to 8 s. One weakness shows in
all of them: once an acknowledgement takes over 1.5 s, L1 resends down every lane what was only slow.
