# Bug 164: under a low limit on open files, a tenant's modules stopped every node

**How it showed.** A tester of the core found it, on real processes. Under a limit of 1,024 files a tenant deployed 1,100 tiny modules. Nodes stopped at their next checkpoint, and could not start again, since resident modules are loaded first.
Under a limit of 4,096 it took 2,000 modules and a stranger's idle connections. The shipped unit's limit of 65,536 was safe.

**Cause.** Each resident module keeps its file of machine code open, and [bug 67](bug-67-open-files.md)'s budget left those out.

**Fix.** The budget keeps 2,560 files for modules. If the limit has no room for twice that, the node uses no files of machine code at all, and says so.

**Test.** `under_a_low_limit_a_tenants_modules_keep_no_file_open` fails without the fix.

**Cost.** Under a limit of about 5,400 files a node compiles its resident modules at each start, and keeps their code in memory. Up to about 8,000 it has fewer places for clients than before.

**Independent attack.** In a second tester's reruns no node stopped, under limits of 1,024, 4,096 and 5,450 files.
