# Bug 78: an endless chain stores past its tenant's quota for ever

This bug is open.

**How it showed.** A cell forwards to itself for ever, and stores 1,000 bytes in each step. Its tenant has a quota of 1 MiB, has spent its overdraft and is suspended. It still gains a row every 5 s.
That breaks promise P25, by 6 GB a year at most.

**Cause.** The fix of [bug 70](bug-70-chains-held-by-a-suspension.md), which renews the overdraft of a tenant whose steps are held (rule Q9).

**Why it stays.** The promises contradict each other. Take any bound B on what a tenant may store past its quota, and a chain that stores B + 1 bytes and then replies. If a step fails, that is
[bug 3](bug-03-chains-cut-short.md). If it is held for good, its call is never answered, which is bug 70. If it runs, the bound is passed. We chose the slow growth, which an operator has months to notice, and
can end by having the cell upgraded (docs/operations.md).

**Test.** `an_endless_chain_stops_storing_once_the_overdraft_is_spent`, in `suspension`, is expected to fail.
