# The sandbox

**Partly replaced:** what it says of stack depth and compiling is now [loading modules](loading-modules.md).

A call is about 1.7 messages on every replica, and the whole budget for a call is about 30 µs. So entering a cell, running it and
cleaning up had to cost about 2 µs, with the same result and the same gas on every machine, whatever the module does.

Figures are from `cargo bench -p tess-execution --bench sandbox`, on a 32-core Xeon VM shared with other builds: the median of
nine rounds, and the worst in brackets. The store is a small `BTreeMap`, so the real trie's cost is not in them.

## Clean memory for each message

Prototypes had ruled out a fresh instance for each message (19 µs, or 3.7 at best when pooled, and worse with several threads) in
favour of one instance a module, reset after use. I built two resets, for the SDK's 128 KiB of memory.

| µs a message | Copy it all back (78ff5ab) | Copy back what was written (4b1614a) |
|---|---|---|
| two reads, two writes | 3.96 (4.03) | **0.66** (0.69) |
| the same, 104 instances in turn | 10.98 (24.6) | **1.11** (7.2) |
| touching 20 KB | 4.17 (4.38) | 0.99 (1.03) |
| a loop that is one load and one store, 20M gas | 8,370 | 8,140 |

The second row is the one that matters, since a replica's cell memory is rarely still in the near caches. (Its worst round includes
making the instances.)

In the winner, the rewritten module sets a bit in one 64-bit global before each write, for the 64th of memory that it falls in. I
expected that to cost about what it saved, since it adds a read-modify-write to every store. It does not show in any of these.

Only reasoned about: page protection or the pagemap, which cost a system call a message, more than the whole message now does; and
64 KiB of memory, which would halve the copy but leave a cell 28 KiB of heap.

The risk is a write that nobody marks, which would leak from one cell to the next and fork replicas whose instances differ in age.
So I broke it five ways: no mark for stores, for bulk operations, or for the host's writes; no allowance for a store that straddles
two chunks; no reset of globals. The tests caught each. Random modules alone caught only the first and last, so the hand-written
cases stay. One longer run compared reused with fresh instances on 6,000 modules from `wasm-smith` (5911 valid modules; 5975 handlers ran to their end)
and found no difference. Those modules have no bulk operations.

Memory cannot shrink, so an instance that has grown is thrown away: 390 µs for a message that allocates a megabyte. The message pays
for that in gas, whether or not this replica goes on to need a new instance.

## Gas

The engine's own fuel changes with its version, so the module is rewritten to count for itself. The plan was to use `finite-wasm`'s
analysis. I did not, and did not measure it: it brings a second, older `wasmparser`, the rewriting would still have been ours, and
its stack analysis is the kind that fails below. Ours takes gas once for each straight run of instructions, and looks at the counter
only at loop heads, and on entering and leaving a function.

Prices were set by writing the slowest loops I could think of:

| ns a unit of gas | |
|---|---|
| dividing denormals | 0.77 |
| chained multiplication | 0.49 (0.96 at my first price) |
| random indirect calls; random branches | 0.48; 0.32 |
| chained loads over 2 MiB | 0.41 |
| a trap; growing memory | 0.50; 0.45 |
| an ordinary handler | 0.05 |

The last is so low because reads, writes and sends are priced for the trie, the disk and the streams behind them. Those prices are
estimates, not measurements. A read that has to go to disk costs more than its gas.

## Stack depth

The usual count is locals plus the height of the operand stack. It is not safe under an optimiser. A function that computes the same
1,000 values before and after a call has an operand stack of three, but Cranelift keeps them all in the frame. With such a count that
module was stopped after 65 frames by the machine's stack, where our count allowed 1,500: the depth, and so the result, depended on
the processor. Now every instruction that computes a value is given a slot, our limit is a quarter of the machine's, and that module is
a test. This is an estimate with a margin, not a proof, and has been run only on x86-64.

## Modules that stall the compiler

I first limited bytes, and locals times branches, which I thought was the quadratic term. That case took 0.2 s. The real ones:

| 250 KB of | First limits | Largest now allowed |
|---|---|---|
| empty loops | 43 s | 0.9 s in one function, 1 s in many |
| empty blocks | 7 s | 0.2 s |
| nested loops | 4 s | 0.14 s |
| float conversions | 3 s | 0.09 s |
| `memory.copy` | 2 s | 0.13 s |
| float minima | not tried | 1 s |

Validation now sums `branches × (1,024 + branches + 16 × locals)` over the functions. The 64 KB test cell uses 12% of the limit, and
compiles in 0.1 s. A slower module than these may well exist. Compiling still happens on the thread that executes, so deploys must
be rationed; it is done once a process, or once a machine with a shared cache folder. Nothing prunes that folder.

## The SDK

- **The invocation is written into memory**, so the caller, time and arguments need no host call, and the ending is the handler's
  return value. A read offers the host all free memory as its buffer, so a value of unknown size takes one crossing.
- **Commit, then refuse** is an ending of its own. Otherwise an answer handler must choose between keeping its refund and saying no.
- **The interface is written by the compiler**, from constants, into a custom section. The alternative, only reasoned about, was a
  handler that returns a schema, which tools would need a Wasm engine to read. The price is that a type cannot contain itself.
- **Only the crate being built exports handlers.** Otherwise a cell that imported another's types would take on its handlers too.
  I first did that with a `cfg`, but the compiler warns of an unknown `cfg` in every tenant's crate, and `allow` in the macro's
  output did not silence it. The macros now read the build's environment.
- A first build of the counter (7 KB) took 10 s, or 36 s including fetching Debian's compiler. A repeat takes 0.2 s.
