# Cheaper calls

**Partly replaced:** the list of fresh nodes to hash is now [a walk, breadth first](forks.md).

**The problem.** Every replica executes every call, so at the launch each microsecond of the state's thread is 0.8 of a core, and that
thread is the largest part of a full machine. In a profile of real nodes the trie was 40% of it, the cells' code 16%, and the
allocator, hashing, copying and the kernel 7% each. The aim was a third less. **It was missed: the gain is 7 to 14%.**

## The result

`onsale --subnets 2 --scale 0.08 --pace-ms 120` on an 8-core EPYC VM, old and new in turn. The figure is the thread's samples divided
by those of all other threads, which did not change. It was not measured with 104 nodes.

| | Before | After | Gain |
|---|---|---|---|
| 14 s of a 20 s run | 0.269, 0.264, 0.263 | 0.232, 0.246, 0.237 | 14%, 7%, 10% |
| 52 s of a 60 s run | 0.276 | 0.237 | 14% |

In the last pair the VM slowed down, and the thread's own samples did not fall (12,269 and 12,463) while all others rose by 18%.

Single changes were measured with `cargo bench -p gatehouse-onsale --bench execution -- 0.125 20 120 COPIES`, for 15 or 20 s. The
VM's speed drifts by a third, so the builds in a comparison ran at the same time, with 16 to 24 copies in all on 8 cores. Even so,
single runs differ by up to 10%, and **a gain of less than about 4% cannot be told from none**. The bench put all the changes together
at 8% (13.40 to 12.31 µs a call, means of six runs). That is less than the sum of the rows below, so read them as upper estimates.

## What we kept

| Change | µs a call | |
|---|---|---|
| Less code in the cells | 13.00 to 11.81 (3 runs); 13.40 to 13.03 (6 runs) | Their code went from 17% of the thread to 11 or 12%, and gas from 30,225 a call to 26,424 |
| Fresh nodes are hashed from a list | 11.81 to 11.39 (3 runs); 13.38 to 13.12 (5 runs) | Walking down to find them read every sibling once more |
| Prefetching follows the scheduler's queues, and adding a node is inlined | 13.18 to 12.10 (9 runs) | Only the two together were measured on the final code |

**Less code.** Winch does not optimise, so whatever the tenant's compiler leaves in is run as it stands. Borsh's reader words an error
for every field, which made the code that reads Gatehouse's nine terms 15 KB of machine code. With a reader whose error is a constant,
and more inlining, it is 3 KB. Gas shows each step without noise, and no price changed:

| | Gas a call, in a 10 s trace |
|---|---|
| before | 30,020 |
| the reader, and four searches of a page for each seat held where there were seven | 28,270 |
| the allocator's slow path out of line, and no checks on sums that cannot overflow | 27,658 |
| LLVM's threshold for inlining at 1,000 | 26,232 |

**The scheduler's queues.** Keys were prefetched for cells in the order in which the block had opened them. That left out a cell's
second turn, such as a wallet's when its section answers in the same block. The bench has one subnet, where every buy goes that way;
with eight subnets one in eight does, so the gain there must be smaller. A block also began by prefetching for sixteen cells whose
modules' keys it had not seen yet, so the window now starts at two and doubles.

**Adding a node.** Half of that function's samples were on reading back its argument from the stack. We think that the read had to
wait for earlier writes that missed the cache.

## What did not pay

Means of nine runs, unless it says otherwise.

| | µs a call, without and with |
|---|---|
| The holder counts in an array of their own, so that copying and freeing never touch a sibling; with more spare buckets and the inlining | 11.39 to 11.54 (3 runs); 13.12 to 13.73 (5 runs) |
| Freeing an old version a little at a time, so that a node is reused while it is still in the cache | 10.92, 10.81 |
| Hashing the nonces' buckets soon after they are written | 12.10, 12.39 |
| Handing out vacant nodes in order of address | 12.10, 12.10 |
| Up to 768 KiB of spare buckets of each size | 12.10, 12.18 |
| No prefetch of the next spare bucket | 10.92, 11.03 |
| Prefetching three levels below a map's prefix, in place of two; or none | 12.10, 12.70; 10.92, 11.00 |
| Prefetching the buckets found below a map's prefix | 12.10, 12.19 |
| Prefetching for eight cells at a time, in place of sixteen | 12.10, 12.36 |
| Comparing keys without `memcmp`, and no prefetch of siblings in a descent | 10.92, 10.73 |

We had expected most from the first row, and it was no better. A count's own cache line is a miss too, and the sibling must still be
fetched for its hash.

## What is left

On real nodes the trie is still 40% of the thread, and no function of it more than 8%. Where we looked at single instructions, the
samples were on loads and prefetches. Each change that moved a miss from one step to another gained nothing, so a third less would need
fewer bytes touched, and that means writing in place with a log of what older versions held. That is another design, and is not built.

Also not built, with their shares of the thread: small buffers inline in messages (the allocator is 7%); hashing the chunks of several
large values side by side (all hashing is 5%); fewer updates of the gas counter and dirty bits (a quarter of the cells' 12%, by
[an earlier run](execution-cost.md)). First touches of memory are 5%.

## A third look, with 104 nodes

At `--scale 1` on a 32-core EPYC VM the thread takes 12 µs a call. The trie is 42% of it; the cells' code, routing, the allocator and copying 9% each; and hashing 5%.

| | Result |
|---|---|
| Four times the spare buckets, for all new buckets; comparing keys by their last word; a row's counts inline; and two smaller allocations | Two sales of each side by side: 13,954 and 13,824 samples, against 14,117 and 13,797. The allocator fell from 985 to 785, and the misses moved. Not kept |
| Cranelift for hot modules | Not built. It could save about half of 9%, and brings back [what Winch removed](loading-modules.md) |
| Writing in place | Not built. Pins, checkpoints and snapshots need whole old versions, so the first write to a node after each pin must still copy it, and most writes to a wallet are such. We estimate a tenth of the thread |
| An immutable version for the prover, and no lock | Not built or measured. A proof marks nodes and loads cold ones in place, and the arena is one growing array, so all three would have to be made safe to share |

## A tenant whose reads miss the memory budget

A cold read takes about 160 µs and pays 1,000 gas ([loading modules](loading-modules.md)). So one message of 20,000,000 gas can hold
the thread for about 3 s. We only reasoned about the remedies below, and built none, so SECURITY.md still lists this.

| Option | |
|---|---|
| A higher price after a message's first few reads | The tenant sends many messages with a few reads each, and gains almost as much |
| Keep the set of recently read keys in the state, as for modules | Every read becomes a write, which is what a call pays most for |
| Read ahead on other threads | A handler can choose each key from the last value, so nothing can be read ahead |
| Stop a message that misses, and run it again in a later block | Replicas differ in what misses. The maker would have to execute before it proposes, and a liar could leave the misses in |
| Makers lower the gas of a tenant whose gas ran slowly for them | It acts after the harm, and a single message already breaks a limit of 1 s. Liars could use it against an honest tenant |
| **A price that depends on the tenant's size** | A tenant that stores more than an allowance pays the cold price for every read. The size is in the state, so replicas agree |

The last is the only one that we think would work. It needs two things that do not exist. Eviction must keep each tenant's allowance in
memory, since today a large tenant's reads also evict a small one's rows. And the operator must be able to exempt a tenant that it
trusts, because Gatehouse stores about half of the default budget on each subnet and would otherwise be near the line, where its gas
would rise many times over.
