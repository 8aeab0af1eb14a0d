# One beacon for eight rounds

**Partly replaced:** the resting of lanes is now [streams on credit](stream-credit.md).

**The problem.** With 104 nodes on the Xeon at `--scale 0.4`, BLS arithmetic took 3.4 of the replicas' 23 cores, more than
checking every call's signature. Half was the certificate, which clients need at every height. The other half only chose an
order of makers.

| Option | |
|---|---|
| Check no pairing when 2f + 1 shares lie on one polynomial | Reasoned about. Sound, since f + 1 of them are honest, but nine points must be decompressed: about half the cost stays |
| Check the beacon and the certificate in one pairing | Reasoned about. Saves a third of the checks, and ties two layers together |
| **One beacon for a term of eight rounds** | Chosen. Each round's order is a hash of the beacon and its height |

BLS went from 3.4 cores to 1.9, in one profile of each. The setting that drew the beacon early for crowded subnets went too: every
node now knows the next maker, so lanes [rest](streams.md) from three busy streams on, and no longer from thirteen.

**The price.** Makers are known up to ten rounds ahead, about a second under load, where it was one or two. That helps someone who
would flood each maker off the network in turn. It costs a rank delay each time, and cannot touch safety. A node that starts in
mid-term has missed the shares, so its own share is answered with the beacon.

## What a new order found

The change reshuffled the makers in every seeded test, and three failed. Each had been passing by luck. We mended the system:

- **A lone node with work waited twice.** It tells the others after 750 ms of silence, but an idle block began that wait anew: 1.26 s.
  The time now carries over (rule M2).
- **An equivocator could go unnoticed** for any number of rounds, though the notarization of its second block bore its own vote.
  That vote now counts as proof (rule N3).
- **Nobody collected parcels behind a late maker.** On a subnet with no other work, a lying maker or lane cost 900 ms. The next
  rank now collects as soon as the one before it is late (rule L4).
