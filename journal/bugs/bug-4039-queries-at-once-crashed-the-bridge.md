# Bug 4039: queries that arrived together crashed the bridge

**Found by** a tester, within 4 to 76 upgrades with eight queries at once.

**Cause.** Each query compiled the module. The process's table of compiled modules kept a weak reference to the last copy, and the `Querier` kept another. Once the table's copy was freed, a run found none.

**Fix.** A thread that has compiled a module takes the table's copy if one has come meanwhile. So only one copy of a module ever lives, and whoever holds it keeps the table's entry alive.

**Test.** `each_copy_of_a_module_that_threads_have_compiled_together_outlives_the_others`.

**Cost.** None.
