# Bug 3033: kept modules were compared with the new one for no gas

**Found by** a tester of [declared identities](../type-identity.md), with modules written by hand.

**How it showed.** Each of 16 kept modules is compared with the new module, whose descriptions were paid for once. These are single runs of the planning alone, on a machine with far more work than cores, so they are high.

| The new module has | Gas for its bytes | Reading | In all |
|---|---|---|---|
| 16,000 `moved!` lines | 12,000,000 | 44 ms | 640 ms |
| a timer with 80,000 aliases, 16 at each position, as has the old one | 21,000,000 | 120 ms | 2,000 ms |

Nothing crashed. A type nested 50,000 deep is refused as unreadable, and labels with stray marks or other scripts are read without harm.

**Fix.** The new module's descriptions are charged again for each kept module. On the executor, an upgrade to 16,000 lines with 16 kept modules now takes 390 ms for 238,000,000 gas, and with none 82 ms for 48,000,000. Both are under 2 ns for a unit.
A route also makes each stage's comparison of paths once, where every attempt made it twice. That, and splitting paths at a character, gained nothing that this machine could show.

**Cost.** A module with 20 KB of descriptions pays 320,000 more for each kept module, in each turn of a migration too.

**Test.** `an_upgrade_pays_for_comparing_each_kept_module_with_the_new_one`.

**Open.** The second row is still about 11 ns for a unit by these figures, where 3 are allowed. It needs a quiet machine, and a case in `cargo xtask gas-search`.
And `Upgrading::run` begins again for each copied map that a handler needs, and compares the stages' items again with no charge. That was read, and not measured.
