# Bug 4010: a second constant or a raw write left an index stale

**Found by** the journal's own table, which said that nothing stopped it, and then shown by a tester.

**How it showed.** A query for the cheapest listing gave a hat at 100, where the map had it at 900. The index said `Ready`.

**Cause.** The index hung on one Rust constant. A second constant with the map's name, a library's, and `store::put` all wrote past it.

**Fix.** The index hangs on the store. Every write passes a list of the module's indexes, and each looks whether the key is its map's. A write that the index cannot follow fails: bytes of another type, a key in a form that the map would not write,
and a write to the index's own rows. A module that uses a library's indexed map is refused, since it has none of that index's timers.

| Option | Verdict |
|---|---|
| Refuse a second constant at the build, and trap raw writes | Two rules, and the trap needs the same list of prefixes at run time |
| Refuse a module that has both an index and `store::put` | It refuses cells that write other keys |
| Replicas trap the write | The SDK's own writes would need a new import, which every query runner must know |
| A row that marks the map as indexed | A read, of 1,000 gas, for every raw write of every cell |
| **A list that the linker makes, from `.init_array`** | Chosen. The write is right, and not refused. Without an index the compiler removes the list |

**Tests.** `an_index_that_is_ready_equals_a_scan_after_any_releases_and_writes`, `a_raw_write_that_the_index_could_not_follow_fails` and `a_librarys_writes_update_the_cells_index_and_its_own_index_is_refused`.

**Cost.** Measured by `tess usage` on a cell with one index, built with versions 17 and 18: 297 more gas for each message, 116 more for a write to another map, and 18,449 in place of 16,902 for a write that moves an entry. The module grew from 56 to 60 KB.
