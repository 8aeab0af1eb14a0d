# Watching a stream

**The problem.** Only a node about to make a block asked for slices. After a liar's empty block, with another liar next, no honest
node knew that the stream held anything, and the subnet slept for 1.5 s at a time. A review measured a p99 of 15 s. It also found
that four times as many slices were sent as blocks took, and nine times when the source was overloaded.

The figures are from the simulator, one seed each: two subnets of 13, a 30 ms round trip, 480 Mbit/s links, and 20 small calls a second
that cross and return. The bulk stream carries 1.6 MB a second beside them, and the overloaded source is given twice that.

| | Before | Every node renews its credit when idle (6e6e1ed) | **Watches** |
|---|---|---|---|
| p99, four liars at the destination | 1.4 s | 0.75 s | 0.76 s |
| the same, with the bulk stream | 15.5 s (the review's) | 2.1 s | 1.2 s |
| and four late ones at the source | 14 to 20 s (the review's) | 1.7 s | 2.4 s |
| copies sent for each taken, with the bulk stream and no liars | 3.6 | 4.8 | 3.0 |
| the same, from an overloaded source | 8.1 | 15.8 | 8.2 |

Renewing is one line, but sends each burst to all 13 nodes. A watch asks only whether there is a slice, and also ends the credit that a
maker has left after its turn. Its answer needs no proof: a false one only causes empty blocks, which any client can. After later changes
to batches the three p99 were 0.76, 1.3 and 2.8 s. The story's limits of 1, 2 and 4 s were set after these runs. We had first hoped for 1.2 s
in all three.

**What we could not cure.** With liars at both ends, few makers carry the bulk stream, in blocks of 750 kB. Sending one to twelve peers
takes longer than a rank delay, so many lose their round. Blocks with at most 512 kB of slices were worse (4.6 s), and so was holding fewer
slices (10 s) or more (3.7 s). An overloaded source answers several makers' requests at once, after their turns, so its surplus is as before.
Letting each request stand until its first answer raised that to 10.8 copies.

**On real nodes,** `onsale --subnets 2 --scale 0.1 --seconds 45 --faults adaptive --strategy starve` gave a worst p99 of 187 ms for holds,
645 ms for buys and 945 ms for gifts, on 5.1 cores of a quiet 32-core EPYC. That is one run, and its subnets are never idle.
