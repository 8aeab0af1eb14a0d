# Bug 3082: a repeat ran again beside a bridge that still ran

**Found by** the fix of [bug 814](bug-814-move-forgets-idempotency-keys.md), which left it as an assumption. But the old bridge's store is in the same folder, so the new one has the means to know.

**How it showed.** Three bridges shared a folder, and 32 clients sent each request several times, to any of them or to all at once. Meanwhile bridges and nodes were killed, stopped and paused, and the tenant moved.
Of 5,358 keys, thousands ran more than once: the check of runs, charges and answers had 7,289 complaints. With the fix, 5,534 keys ran in 21,996 requests, with none.

**Cause.** A bridge read only stores that were closed, since the database admits one process.

| Option, only the last built | Verdict |
|---|---|
| Only one bridge of a folder takes new keys | Operators would give each its own folder, where nothing is noticed |
| A file for each key, made exclusively | No bridge waits for another, but a day of keys is millions of inodes |
| Each bridge appends its keys to a log that the others follow | No waits either. But it is a second store, with withdrawals and expiry, and every bridge holds all keys in memory |
| Ask on the other's HTTP port | Containers that share a volume need not share a network, and a flood of callers would shut the question out |
| **Ask through a socket in the folder** | Chosen. It keeps nothing new |

**Fix.** A running bridge replies with the part of its stores that a question concerns, in the form in which a stopped one's is read. So one set of rules judges both, and the exception for running bridges is gone.
That also ends a second case: a new bridge beside one that runs with an older copy of its store.

A request takes its place among the calls under way *before* its bridge asks. So of two bridges that get it at once, at least one sees the other. If both do, both answer 504 and neither keeps anything, so a repeat runs it.

A bridge makes its socket only once the folder has another key's store, because Python's `copytree` and the like fail at a socket. On Linux it is reached through `/proc/self/fd`, since a socket's path has at most 107 bytes. The run above had a folder with a longer one.

**Tests.** `crates/tess/tests/tess/bridge/neighbours.rs`.

**Cost.** A new key takes one local connection for each running neighbour. A neighbour that hangs, or cannot be asked, gives every new key 504 until it is stopped. Calls without a key, reads and outboxes ask nobody.

## Bug 3083: another tenant's request counted as the same

Two tenants' bridges in one folder each have a cell named `counter`, and each get the key `basket-1` with the same arguments. A request's digest has only the cell's name, so the second got 502 for good. The cells' tenants are now compared too.

**Test.** `a_request_is_new_though_another_tenants_bridge_has_had_the_same_words`.
