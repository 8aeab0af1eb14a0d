# A quicker install

**Current.**

**The problem.** `cargo install` built with link-time optimisation and line tables. The program had 229 to 330 MB, and every `.tess` keeps a copy of it. Even without that optimisation, one build took 57 minutes of CPU on a busy machine. The aim was a third of that, and 60 MB.

Each row is one build of `tess` from nothing, or of its last crate, on a 32-core machine at a load average of about 100. The 57 minutes were measured on another day, so that comparison is rough.

| Settings | CPU | Of that, the crate `tess` | Size |
|---|---|---|---|
| no link-time optimisation and no line tables | | | 72 MB |
| **that, stripped** | **28 min** | 272 s | **56 MB** |
| that, with the crate `tess` at `opt-level = 1` | | 221 s | 73 MB |
| or at `"s"` | | 205 s | 70 MB |

We had guessed that the command line would be much cheaper at a lower level, since it need not be quick. It saved a minute, and the program grew. Why 4,700 lines cost 272 s was not examined. We suspect the libraries' async functions, which are compiled where they are awaited.
Cranelift is next, at 200 s. It stays optimised, since deploys wait for it.

**The size is met, and the CPU is not:** 28 minutes against 19. A stripped program's panic still names its file and line, but its backtrace has no names.

The slow settings are now the profile `fastest`, which the operators' guide and `cargo xtask onsale` use. `demo` and `shop` take `quick`, since a newcomer waits for them and nobody measures them.
