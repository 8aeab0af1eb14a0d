# Bug 780: changing a map's key skipped an older conversion

**Who found it.** The tester of cells, on real processes.

**How it showed.** Release 3 moved entries to a new map, which took over the constant's name. In a cell that had skipped release 2, that release's conversion ran on the new, empty map, and 5 pounds read as 5 pence.

**Cause.** The digest had the constant's path, and the source analyser ignored the attribute.

**Fix.** A conversion runs only from the module that first released it ([kept modules](../kept-modules.md)). Adding the item's name to the lock would have been the sixth patch of its kind.

**Tests.** `a_conversion_does_not_follow_its_constant_to_another_item`.

**Cost.** See the design.
