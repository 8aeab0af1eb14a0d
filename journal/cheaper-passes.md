# Passes in batches

**Current.**

**The problem.** Since every replica holds a call to its pass ([bug 45](bugs/bug-45-liar-skips-passes.md)), each call carried 112 bytes more, and each checker verified a second signature.
A profile of 34bf4dbb put that at 0.8 µs a call for a replica, and a call at 268 bytes to each node, where we guessed that 120 would do.

## Bytes

A hold with 12 bytes of arguments takes this much of a batch. The first two rows are asserted by a test, and the others are arithmetic.

| Option | Bytes | |
|---|---|---|
| every pass whole | 261 | until c427376c |
| **leave out the issuer and the times if they are those of the pass before** | 213, or 229 if the times differ | Chosen. Two flags in the call's length; calls still share the batch's bytes |
| also leave out the network, subnet, tenant and the nonce's zeros | about 192 | Not built. A call's id is the hash of its own bytes, so each would be copied out, and a batch would be held twice |
| the state remembers a pass, and later calls omit it | 149 for those | Not built. At an opening nearly every call is its user's first on that subnet, and each would write a row more |
| all of that but the last, with [half-aggregated](https://eprint.iacr.org/2021/350) signatures | about 128 | Not built. Each batch would need its own equation, where checkers now join a whole block's, and that is what makes a signature cheap |

**Our guess of 120 was wrong.** Two signatures and a key are 160 bytes, and a node that replays the log must be able to check them. Only half-aggregation goes below that.

Two subnets at 15,000 calls a second sent 702 MB before and 610 after, in one run each of 12 s at a round trip of 150 ms. That run also has [the other changes to admission](one-queue.md).

## Checks

A node remembers 65,536 good passes. Each has one place, named by its signature, and is kept whole with its subject. We first meant to keep a hash, but that costs about a
tenth of what a hit saves, for every miss too. Comparing the bytes costs nothing beyond the cache miss, and needs no argument about collisions.

A hit saves one of a call's two signatures. It is the cheaper one, since the library joins all terms of one issuer's key. Checkers change with every block, so a replica has
seen only 5 of 13 of a user's earlier calls, and the standard sale's users make 1.8 calls each. So we expect under a fifth of the 0.8 µs back in that sale, and we could not separate it from the noise.
The memory pays for bots, for retries and for busy keys, which repeat one pass all the time. Looking and remembering took 0.1% of the nodes' CPU in a profile at 12,000 calls a second, on a busy machine.
