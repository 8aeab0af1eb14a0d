# Bug 1340: a cell cannot skip a release whose handler uses a small map, if another map is large

**Who found it.** The tester of [the single upgrade through kept modules](../one-upgrade-through-kept-modules.md), which caused it.

**How it showed.** Release 2's handler sets the one row of `fees@1`. Release 3 gives `fees` and a large map new generations, and converts only the large one. A deploy over release 1 copies that map, and is then refused. Nothing is lost.

**Cause.** Once any map is too large for one message, `manager/upgrading.rs` copies every moved map, and the route then keeps handlers away from all of them.

Before that, the two copies of the handler were found to differ, only because they wrote under two generations.

| Option | Why, or why not |
|---|---|
| Lift the fence from a map that has no conversion | The handler would write under the old prefix after the copy, and the write would be lost. |
| Choose at the start which maps to copy | The choice would have to be stored, and a small map can grow during the copy. |
| **Drop a map's copy when a handler turns out to need it** | Chosen. The old copy is still whole at the switch. The attempt is undone, and that map moves stage by stage. If the gas does not suffice, the map is large, and the refusal stands. |

For the comparison, the maps that were not copied are moved to where the new module keeps them, and its writes are named as the kept module would name them. All of that is undone.

**Test.** `a_kept_handler_may_use_small_maps_beside_a_large_one`, which needs no `kept`.

**Cost.** Such a map is converted twice, and the attempts share one message's gas. Each compared handler pays for moving the small maps. The dropped copy is converted without the handler, so a row that only the handler makes convertible still fails the upgrade, as in version 13.
