# Bug 4601: resident modules took 2.3 GiB beside the memory budget (partly open)

**How it showed.** A tester deployed 510 modules of 290 KB. A node with a budget of 512 MiB then kept 2,505 MiB, where the manual gives it 1,536. With the default budget it kept 4,400 of 4,096.
The set is in the state, so every node holds it, and a restart loads it again.

**The cause.** The resident modules' prices could add up to 20 billion. The tester found up to a byte of machine code for each 8 units, with chains of `i32.clz`, and over half of that with plain loads.
Since [bug 1001](bug-1001-bad-bit-in-mapped-code.md) that code is a copy in memory, and nobody had measured it.

**The fix.** The prices may add up to 6.4 billion, which is 800 MB. That still holds 2,048 of the smallest modules. Large modules keep their room of 10 billion, since they are never evicted, and the others then keep 3.2.

| Option that was not taken | Why |
|---|---|
| Count the bytes of machine code | They differ between kinds of machine, and the set decides gas |
| Let each node drop code by itself, and load it again on demand | No gas pays for that. A block could switch modules a thousand times, at 5 to 40 ms each |
| Map the files again | That was bug 1001 |
| Take the code out of the state's budget | It cannot help a budget that is smaller than the code |
| Raise the prices of long instructions | Deployed modules would pass their limits |
| Estimate the bytes from the instructions | It would keep two or three times as many ordinary modules, but needs a new row and a search for each instruction's worst case |

**The tests** are `the_machine_code_of_resident_modules_fits_in_the_gib_that_a_node_has_beside_its_budget` and `large_modules_leave_the_others_half_of_their_room`. They go by the tester's ratio, which is no proven bound.

**The cost.** It changes what a block does. A subnet keeps about 500 modules of 64 KB compiled, where it kept 1,600, and a call to another pays for compiling it. A subnet that has more evicts them at its first call after the upgrade.

**What is left.** With large modules at their limit, the code can come to 1.65 GB. That fits beside the default budget, but not beside a small one. It takes three tenants.
Less room for them would break a stated limit, and make [bug 4480](bug-4480-three-tenants-take-all-room-for-large-modules.md) worse. `the_machine_code_of_large_modules_fits_in_that_gib_too` is expected to fail.
