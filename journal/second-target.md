# Measuring the second target

**Current.**

The sale had run for a minute, on ballast that nothing read, over unlimited links of equal length. None of the second target's lines could be measured
by the usual driver, under the usual checker. Each condition is now an option of `onsale`, and is off unless asked for, so that figures for the first target stay comparable.

| Condition | How | The other way |
|---|---|---|
| Live rows | Sections and wallets are each built twice, and the checker works out what every rewritten row must hold | A switch in one build, which would have added a read to every call of the first target |
| Sites | Each node and each user has a site, and every site's users must meet the line by themselves | One p99 over all users, which is lower than that of the furthest site |
| Links | A network namespace for each node, the kernel's token bucket, and a delay line of our own between TUN devices | Delay above TCP, which hides what loss and small windows cost; and `netem`, which some kernels lack |

Of the other ways, only the delay above TCP exists. It is still the default, because it needs no root.

## Memory that does not grow with the sale

A sale of 15 minutes left the driver with 7.5 GB and the checker with 6.6, so the line Age could not be run at the launch's rate.

- **The checker** now sorts the record on disk and reads it three times: as written, user by user, and cell by cell. It keeps in memory only what grows with heights and cells.
  Checking as the sale runs was rejected unbuilt: an outcome can come minutes after later ones of its cell, so no window is safe, and the checker would compete with the nodes for CPU.
- **The report** keeps exact percentiles. It counts waits in bands of 1 ms, and on a second pass looks only into the bands that hold a percentile. A test compares it with sorting every wait.
- **The driver** kept every call that was to be resent for ever, and for each user's pass a buffer that was larger than the rest of that user. It still keeps a nonce for each user and cell, as any client must.

One run, on a busy machine, of `onsale --subnets 1 --nodes 1 --scale 0.06 --seconds 240 --seed 9301`, which has 2.6 million events:

| | Before | After |
|---|---|---|
| Checking that record and reporting on it: peak memory; time | 1,007 MiB; 9 s (`quick` profile) | 284 MiB; 15 s (`dev` profile) |
| The driver's memory after 30 s; after 240 s | not run | 149 MiB; 164 MiB |

Both checkers gave the same verdict, and both reports the same figures. A sale of 30 minutes at the launch's rate has not been run.
