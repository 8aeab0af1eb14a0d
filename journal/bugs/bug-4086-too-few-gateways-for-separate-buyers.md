# Bug 4086: `onsale --buyers` starts too few gateways

**Found** by a review of version 17, which ran `cargo xtask onsale --subnets 4 --scale 0.1 --seconds 10 --buyers` three times on each of two versions.
Holds took 5,575, 6,893 and 8,150 ms, where they had taken 469, 461 and 545.

**Cause.** The driver starts three gateways of one thread, where it started 16. With equal gateways the product is no slower.

**Open.** It has no test, since only a sale's times show it.
