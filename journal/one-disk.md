# 104 nodes on one disk

**The problem.** At 333bc19b, `onsale --scale 1` gave holds of 18 s on a quiet 32-core machine, and used only 24 of its cores. Even the first second's holds took 4.9 s at the median.

With `--cell-kib 10`, on a busy machine, 57905c5c gave holds of 457 to 537 ms in each of the first six seconds. So the disk decides.
The scrubs made 20,000 to 30,000 reads a second there, beside 5,000 writes.
