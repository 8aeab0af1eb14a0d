# What version 16 costs

**A record** of version 16's runs, and not a decision.

**The question.** Version 16's fixes touch the sale's path. Each slice has 17 more bytes and each chunk of outcomes 41, a pool may ask for the time, and the log marks each segment. Does the sale notice?

**Method.** 7d094140 and 70609afd ran in turn, three times each, on a quiet 32-core EPYC VM with a yardstick of 36 to 41 µs, with the quick profile:

    onsale --subnets 4 --scale 0.25 --seed 81101 --seconds 15
    onsale --subnets 4 --scale 0.25 --seed 81101 --seconds 35 --faults chaos

Waits are the p99 of the worst 10 s, in ms. All twelve sales passed the checker, with nothing unanswered.

| | | Version 15 | Version 16 |
|---|---|---|---|
| calm | hold | 235, 210, 278 | 299, 212, 213 |
| | buy | 534, 466, 586 | 638, 474, 471 |
| | nodes' cores | 15.0, 14.6, 15.0 | 14.5, 14.9, 14.5 |
| chaos | hold | 474, 503, 411 | 403, 411, 381 |
| | buy | 927, 956, 809 | 858, 824, 771 |
| | nodes' cores | 17.0, 16.6, 16.2 | 16.2, 16.2, 16.0 |

**It does not.** The differences are within what one version shows from run to run, so we claim no gain with chaos either. The driver's pools have a trusted time, so these sales say nothing of what a first read costs without one.
