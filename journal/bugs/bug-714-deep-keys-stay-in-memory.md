# Bug 714: deep keys stayed in memory past the budget

**Found by** the tester of the core, on real processes.

**How it showed.** After 1,800 reads of keys that lie 256 levels deep, a cache with a budget of 16 MiB had 55, and kept it.

**Cause.** A branch is evicted only once both of its children are cold, and the sweep passes slots in their order. So a lap took about one level off a path, while one read added 256.

**Fix.** The sweep notes in each node the branch that it last saw above it. Once a sweep has used half of its steps and is still over the budget, each eviction goes on upwards for as long as the parent may go too.
The note is only a hint: whatever slot it names passes the same checks as any other. It fits in what was a slot's padding.

| Option | Verdict |
|---|---|
| At each branch, look whether its whole subtree is unused | The tester's suggestion. A path whose leaf is in use would cost the square of its depth in each lap, and keys can be 2,880 deep. Not built |
| More laps | One lap for each level, on the thread that executes. Not built |
| Always evict upwards | With evenly spread keys a branch is worth more than a leaf, and a level for each lap is what keeps the upper ones longer. Not built |

**Result.** The same script has 16 MiB after its reads, and 15 a little later.

**Cost.** The sweep reads the children of marked branches too, which it had already prefetched. Evenly spread lookups read as many records as before ([figures](bug-1925-half-empty-pages.md)).

**Test.** `reads_of_deep_keys_keep_to_the_budget`.
