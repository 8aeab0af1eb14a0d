# Bug 12: prefetching was unpaid, and one call made every block 70 times slower

**How it showed.** 32 cells passed one call round a ring, and read three keys that lay 2,295 levels deep once in each block. Blocks took 3.6 s
against 0.05 s, another tenant's calls took over 12 s, and soon no node was serving.

**Cause.** The executor remembers which keys a module reads, and fetches the ways to them before each turn of each of its cells. That guess is free,
and it went as deep as the path did.

**Fix.** Every guess stops after 40 levels (`LEVELS_MAX` in crates/state/src/foresight.rs), whoever makes it. A turn guesses at most four keys, so the
unpaid work for each is a small constant, whatever a tenant stores.

**Test.** `unpaid::prefetching_does_no_more_work_than_gas_pays_for`. It compares the ring with and without the reads, on the same machine.

**Cost.** A path of more than 40 levels is prefetched only that far. No result changes.

**Independent attack.** By reading, nothing was found that a guess can still make grow. Rings of 2 and of 200 cells took at most 0.42 ns for a unit of gas with the deep reads. The test compares wall times. At a load of 106 on 32 cores, the ring's blocks took 69 to 106 ms in four runs,
and it fails only if all three of one run take over 450.
