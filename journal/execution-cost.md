# What a call costs the thread that executes

**Current.**

**The problem.** One subnet should run 48,000 to 60,000 calls a second on one thread, with a block every 50 ms. The aim was less CPU
for each call. **It was missed**: the change of compiler ([loading modules](loading-modules.md)) cost more than anything here was
shown to win back.

`cargo bench -p gatehouse-onsale --bench execution` plays the standard on-sale on one executor, with no reads, checkpoints or other
threads. All figures are from a 32-core Xeon VM at a load average of 50 to 100. The builds in one column ran at the same time.

| µs of CPU a call | 7,500 calls/s, two runs | the same, four copies at once | three copies | 48,000 calls/s, one run |
|---|---|---|---|---|
| Cranelift, and the old counters | 7.6, 7.6 | 8.1 to 11.3 | 9.2 to 9.9 | 12.2 |
| Cranelift, and the new counters | 7.5, 7.8 | | 8.6 to 9.3 | |
| Winch | 8.9, 8.7 | 9.1 to 16.6 | 10.9 to 12.1 | |
| and host calls that add up their gas | | 9.1 to 12.1 | | |
| and the trie in one array, with a tighter descent | | 8.9 to 10.9 | 8.5 to 15.8 | 11.0 |

Winch costs 1.2 to 2.6 µs. The last two changes remove work that the profile showed (2% of the thread in the engine's globals, and
about half of the descent's 15% in instructions that were not waiting for memory). But copies of one build differ by more than that, so
their gain is not established. At 11 µs, 60,000 calls a second are two thirds of the thread, before proofs and checkpoints.

With Winch, the trie is about half of the thread and the cells' code 22%. A block of 15 calls took 143 µs, about as much a call as a
block of 367, so what a block costs by itself does not matter at 20 a second.

## What did not pay

| | Result |
|---|---|
| Not ending a run of instructions at `br_if`, to update the gas counter less often | We guessed that most such branches are error exits that are never taken. Gatehouse's gas went from 30,750 a call to 111,138 |
| Taking out all of our counters, to see what there was to gain | about a quarter of the cells' time, in one noisy run. The rest is Winch's own |
| Changing the trie in place | Not built. Reads at a fixed recent height need old versions to stay as they are |

## Rules that counted blocks

A tenant's assured gas was for each block. At 120 ms a default tenant's 37,500,000 was a third of the thread, and at 50 ms it would
have been three quarters, or all of it for slow code. It is now for each eighth of a second (rule G2).

Our first version faded a tenant's use by time alone. An existing test, with blocks a second apart, then gave two tenants equal gas
where one was assured twice as much: a memory of one block cannot even out messages of different sizes. So a slow block counts
as one period.

A tenant that had been idle could also spend eight periods' gas at once, which is two whole blocks. While others wait it now gets
one period's in a block (rule G3).

The limits of congestion (G5) stay as they were, since they are amounts of gas and so of CPU. A tenant's part of a stream (G7) stays
for each block, as the stream's capacity is. It is now counted for each stream apart, which let us remove the value of `assured_gas`
that switched the rule off.
