# A build that is trained on sales

**Current.**

**The problem.** Half of a node's CPU is in about a thousand Rust functions, and none has over 2%. With 104 nodes on 32 cores every thread wakes with cold caches, and
[huge pages for the code alone](full-machine.md) had saved a few percent. So fetching instructions matters, and a compiler that knows what is hot should help.

| Option | |
|---|---|
| Commit a profile, so that every build uses it | Not built. It names functions by hashes that change with the code, the compiler and the features, so it would go stale in silence |
| Train the `fastest` profile, with full link-time optimisation | Tried. The two builds and four sales had not ended after 28 minutes on 32 cores, beside two other builds. We had piped the output through `tail`, so we never learnt how far it got |
| **Train with thin link-time optimisation, by `cargo xtask train`** | Chosen. It took 11 minutes, beside one other build |
| Reorder the finished program with BOLT | Not tried. It needs a tool that rustup does not ship |

**What never ran must not count as cold.** LLVM compiles a function whose counts are all zero for size. No sale runs the bridge. The driver kills its gateways, which then write no counts.
And a machine with IFMA never runs the AVX2 code. So the profile is merged with `--sparse`, which leaves such functions out. We have not timed a gateway or a bridge of this build.

## What it gains

The same code was built with the quick profile and by `cargo xtask train`. The two ran in turn on a quiet 32-core EPYC VM without IFMA, three times each:
`onsale --scale 0.5 --cell-kib 5 --seconds 15 --seed 19011`. No training sale has that seed or that number of subnets. CPU is in µs of one node for a call, from the third second to the fourteenth.

| | Quick | Trained | Medians |
|---|---|---|---|
| the state's thread | 22.6, 21.1, 21.1 | 18.7, 18.6, 18.9 | -12% |
| verifiers | 8.9, 8.3, 8.3 | 7.7, 7.6, 7.3 | -9% |
| the API's thread | 6.1, 5.5, 5.6 | 4.7, 4.6, 4.7 | -17% |
| the replica's thread | 17.5, 20.8, 20.7 | 20.2, 21.9, 21.9 | **+6%** |
| the log | 2.1, 2.6, 2.6 | 2.8, 2.9, 3.0 | **+13%** |
| all | 58.6, 59.6, 59.7 | 55.9, 57.3, 57.4 | -4% |
| the driver, in cores | 2.8, 2.5, 2.6 | 2.3, 2.3, 2.3 | -10% |
| a hold's median, in ms | 396, 220, 227 | 205, 185, 184 | |
| its worst window's p99 | 1,629; 405; 436 | 455, 364, 330 | |

The host withheld CPU during the first run of each. The gain is that of the profile and of thin link-time optimisation together, and we did not run them apart.

**We had expected the total to fall as the parts did.** It fell by a third of that, and the two threads that work by the round rose. [The pace](stretching.md) follows the time that threads wait for a processor,
so on a crowded machine it spends whatever is saved on more rounds. We did not count the rounds, but a typical hold was a sixth quicker.

**What it costs.** The build takes three times as long as a plain one, and needs `llvm-profdata`. It is not reproducible, since each sale's counts differ. So it is not the default, and CI does not run it.
