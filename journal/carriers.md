# Carriers

**The problem.** Past 26 subnets, makers [took turns at the streams](many-subnets.md), which cost a buy about 125 ms. Without turns, a block among 76 subnets would carry 145 KB of slices from its maker to 12 peers,
and every node would check 675 signatures before it voted.

**The design** is rule `streams.carriers`. Each node carries about six streams, in batches that are named and checked like those of calls.
