# Loading modules

**Partly replaced:** compiling every module within a block is now [on another thread for large ones](large-modules.md), and reads of the disk now [have a price](price-of-the-disk.md).

**The problem.** Gas did not pay for compiling a module or making an instance, and both caches were each node's own affair. A review
showed what followed. A ring of 129 tiny modules took 52 to 60 ns for a unit of gas, and kept a subnet down even after a restart. With
513 it took up to 55,000. One module of 39 KB kept the compiler, and so execution, busy for 54 s. And because the optimiser decided
how large a frame was, a call 180 frames deep replied on one processor and trapped on another.

We had patched this twice before, with a formula for how tangled a function may be and another for how large its frame could get
([the sandbox](sandbox.md)). Both were guesses about an optimiser, and both were wrong. The missing principle is that **whatever a
tenant pays for must be a function of the module and the state**, and not of a compiler's choices or a node's caches.

Figures are from a 32-core Xeon VM. It was shared, at a load average of 30 to 100, so times with the state in memory are CPU time.

## Which compiler

| Option | |
|---|---|
| Cranelift, with a better formula | The review found a second slow shape (20 s of float conversions) beside the first. There is no reason to think that the list ends |
| An interpreter (`wasmi`) alone | Reasoned about. It has no compile time and no native stack, but a prototype ran heavy code 5 times slower, and cells were already a tenth of the thread |
| An interpreter while cold, Cranelift once hot | Reasoned about. Gas would have to pay for the interpreter, where one mispredicted dispatch takes about 5 ns, so every instruction would cost 2 to 3 times as much. Cranelift's slow shapes would remain, on another thread |
| Winch, then Cranelift once hot | Reasoned about. It would win back the cost below, for a second engine, a thread, and a way to run a message again when the optimised frames overflow. Any difference between the two compilers would split the subnet |
| **Winch alone** | Chosen. It makes one pass, so its time is a sum over the instructions, and a frame holds the locals and the operand stack and nothing else |

Winch's code is slower. We ran the on-sale through both compilers with everything else the same
(`cargo bench -p gatehouse-onsale --bench execution`); [the cost of a call](execution-cost.md) has the table. Winch costs
1.2 to 2.6 µs a call. In return the manager's rest, compiling in the background and both formulas are gone.

The compiler's own stack limit is still there, at twice the most that our count can come to. If it is ever reached the node stops,
like on any other failure that may be its own. The price of that rule is in SECURITY.md: a bug in the compiler would stop every node.
Our own rewriter nearly had one, found by reading it: in unreachable code it could take a float for an address.

## Who pays, and when

| Option | |
|---|---|
| Charge for compiling at a module's first use in each block | It needs no state. But 100 KB cost about 15,000,000 gas, so a thousand calls a second to different modules would need five times a subnet's gas |
| Charge once, at deployment, and keep all machine code on disk | A wiped node must then compile everything that was ever deployed, or stall on it later. Nothing bounds that but the number of tenants |
| **A set of resident modules in the state** (rule G6) | Chosen. A miss is the same on every replica, so it can be charged. The set is bounded, so a node that starts can load all of it first |

So compiling happens inside a block, and is paid for like any other long message. The largest module costs two messages' gas.

The set is sized for a thousand modules of 100 KB with room to spare. A node with no machine code at all compiles the set on all its
cores before it executes: the thousand took 22 s of CPU, and 1.4 s of elapsed time from files. That is a delay to the node's start, which we chose over a stall in some later block.
The code is kept in files, by default now, so that a restart only checks and maps it, and so that the kernel can drop what is not
used. The files carry a checksum instead of being synced, since a sync on the executing thread can take 250 ms.

Instances are too large to keep for every resident module, so they are charged at their first use in each block (rule G8). That
needs no state, and adds 3% to Gatehouse's gas at 367 calls a block (29,785 to 30,750, with all the other changes of price).

## The other unpaid work

| | Before, ns for a unit of gas | Now charged |
|---|---|---|
| deleting large values, then refusing | 73 to 179 | the larger of the old and the new value |
| a path 2,048 levels deep | 14 to 25 | each level past 24 |
| logs, which held 480 MiB under a quota of 1 MiB | | against storage. A line that does not fit is dropped, so that logging cannot fail a handler |

We did not change how a write is undone. Keeping the old nodes would make a refusal cheaper, but once the copy is paid for it is
no worse than a write that stands.

## The search

`cargo xtask gas-search` mutates recipes: which instructions and host calls, in how many functions and modules, over keys of what
shape. It times each from deployment to the first block after a restart with nothing compiled, and keeps the slowest for each stage
and first statement. In the tests, three controls each take one charge out, and the search must find what that charge was for.

It found five prices too low, none of which we had suspected.

| Found | ns for a unit | Why |
|---|---|---|
| `memory.fill` of no bytes | 5.8 | We think: the C library's masked store, on a page that has never been written |
| compiling `memory.copy` | 4.2 | it needs two bounds checks, and our own marks |
| compiling types with 32 parameters | 4.1 | the engine compiles an adapter for each, with Cranelift |
| compiling 1,780 small functions, on all cores | 3.9 | |
| compiling stores | 3.1 | our marks |

With those prices raised, four new seeds of 50 s each tried 618 recipes. That is a short search, and a longer one may find more.

| The slowest, in ns for a unit of gas | Deploying | Compiling | Running | Restarting with no machine code | First block after that |
|---|---|---|---|---|---|
| that the search found | 1.04 | 2.06 | 1.07 | 1.95 | 0.96 |
| the ring of 129 modules | 0.21 | 0.71 | 0.76 | 0.99 | 0.62 |
| values live across 2,600 nested loops | 0.50 | 0.78 | 0.85 | 0.83 | 0.79 |
| deleting, then refusing | 0.75 | 0.88 | 0.33 | 0.94 | 0.23 |
| the deep path | 0.69 | 0.91 | 0.17 | 1.05 | 0.16 |
| a thousand modules of 106 KB | 0.39 | 1.50 | 0.24 | 1.47 | 0.43 |

**Gas does not pay for the disk.** With `--disk` the state is in files, and the restart drops it from the system's cache too. A handler
that read 160,000 cold keys at random then took 145 ns of elapsed time for a unit, or about 160 µs a read, against 16 on the same
crowded machine when they were warm. Cold values of 64 KiB took 7. So a tenant whose data is far larger than the memory budget can still
slow a subnet, until the operator suspends it. Whether a node has a key in memory is its own affair and cannot decide gas, and to
charge every read as a cold one would multiply Gatehouse's gas several times. We have no better answer yet.

## Suspending a tenant

The operator could set a tenant's quotas to zero, but a chain's later steps need no quota, so a chain with no end ran on.

| Option | |
|---|---|
| Freeze the tenant's inboxes | Its data stays whole, but its callers, other tenants among them, wait for ever |
| Fail every message at once | Everyone is answered, but a wallet that has taken the money never runs the step that refunds it |
| **Refuse new work, and let later steps run within a grace of gas** (rule G9) | Chosen. An honest tenant finishes what it began, and an endless chain ends when the grace does |

Running the operator's manager first was not enough by itself. Any tenant's cells could fill that manager's inbox with calls, and so
stand ahead of the operator, or use the priority to crowd out everyone. Such calls now fail without entering the inbox.
