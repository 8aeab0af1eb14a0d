# Bug 1048: a stopped import could not be run again, since its own modules counted twice

**Found by.** The tester of the operator's tools, on real processes.

**How it showed.** An import of one module, under a quota of one, was stopped before some subnet had had a part. The same command was then refused.

**Cause.** The check of quotas added all the file's modules to those in use.

**Fix.** It leaves out those that are deployed. Recording the import before its modules, as the fix of bug 811 does, ends only the reported case: an abandoned import leaves its modules too.

**Test.** `an_import_counts_a_deployed_module_once_and_says_so_if_it_has_nothing_left_to_do`.

**Cost.** The check hashes the file's modules.
