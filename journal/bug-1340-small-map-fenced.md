# Bug 1340: a cell cannot skip a release whose handler uses a small map, if another map is large

**Open.** Found by the tester of [the single upgrade through kept modules](one-upgrade-through-kept-modules.md), which caused it.

**How it showed.** Release 2's handler sets the one row of `fees@1`. Release 3 gives `fees` and a large map new generations, and converts only the large one. A deploy over release 1 copies that map, and is then refused. Nothing is lost.

**Cause.** Once any map is too large for one message, `manager/upgrading.rs` copies every moved map, and the route then keeps handlers away from all of them.

**To try.** Copy only the maps that need it, and move the others stage by stage. Nothing has been tried, and it has no test yet.
