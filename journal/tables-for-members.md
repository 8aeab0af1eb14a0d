# Tables for members' keys

**Current.**

**The problem.** In a network of eight subnets, a node checks about 100 signatures in every round, on the thread that votes: a proposal, two kinds of vote, its own subnet's endorsements, and nine for each other subnet's slice.
They come one to twelve at a time, which is too few for a batch equation. In a sale without IFMA a vote took 34 to 39 µs, and a lone one 83. Even with IFMA, they were a fifth of that thread in half of the launch.

All figures are from a Zen 4 VM whose other threads were busy, with IFMA switched off unless it is named. That is about 1.7 times as slow as a quiet core, and is how the launch runs.

## The roofline

The keys never change, so multiples of them can be kept. With 64 KiB for each key and for the base point, s B - h A takes 64 additions of 7 products. Four lanes do a product in 30 to 40 ns, which is what 200 vector additions take there.
So the floor is **4 µs**, and 0.6 more for the hash and the scalars.

## Options

| µs for each of | 1 | 8 | 63 | |
|---|---|---|---|---|
| before, in a sale | 83 | 34 | | |
| before, in a loop | | 23 to 29 | 20 to 24 | |
| before, with IFMA | 18 to 22 | 15 | 8 | |
| a comb with a lane for each 64 bits, and R decompressed | 16 to 24 | 9 to 14 | 9 to 15 | Exact by itself. Each signature pays for 7 doublings and a square root |
| **a lane for each signature, and the result compressed** | 17 to 20 | **7.7 to 8.9** | **8.0 to 9.5** | Chosen. One inversion serves the batch, and four signatures share their doublings |
| windows without doublings | | | | Not built. On paper 132 KiB a key for 86 additions |
| one equation, with tables for the keys | | | | Not built. It saves the base point's 32 additions, and adds a square root and 128 bits for each R |

**Compressing is not exact, so it only ever says yes.** ZIP-215 also accepts an R with torsion, or in a second encoding. Such a signature, and any forgery, goes on to the usual check. So a liar can make its own vote cost a third more than before.

A lone signature spends half of its time on the inversion, in four lanes of which one is used. A scalar inversion would save 7 µs twice a round, which is not worth a second field.

## What it gains

Both builds ran in one sale, each on every second node. These are µs of the voting thread for a call.

| Sale | Before | After |
|---|---|---|
| `--subnets 2 --scale 0.125` | 16.6 | 15.6 |
| that with IFMA | 18.8 | 17.1 |
| `--subnets 4 --scale 0.05` | 74.0 | 64.8 |

The first and last rows include [the new sum](signatures-on-avx2.md#a-sum-without-buckets) for the few calls that this thread checks, which is about 0.2 µs. The gain is for each round and grows with the subnets, so eight should gain more than two.

**It costs memory:** 7.5 MB a node with eight subnets, and 16 MB at most. Callers say which keys are known, so strangers cannot make a node build tables. A carrier's batch names its own keys, and is checked without them.

We first meant to keep the tables in the signer's `Committee`, which would bound them by type. But most of the keys are other subnets', and four crates check them, so the tables belong to the process.
