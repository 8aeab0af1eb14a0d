# Bug 1781: cells stopped compiling once the SDK linked `serde_json`

**Found by** the tester of the fixes to the box office and the bridge.

**How it showed.** `paid == price.into()` failed with E0283 in any cell. Also, client data with 120 nested arrays trapped `sign_in`.

**Cause.** The fix of 897 linked `serde_json`, whose `impl PartialEq<Value>` for each integer ends inference in all that depends on it. It recurses up to 128 levels, which is more than a cell's stack of 32 KiB holds.

**Fix.** The SDK parses with `hifijson`, which has no such impls and no dependencies, and takes a bound on depth. Past 16 levels an approval gets `Mismatch`.

**Tests.** `a_cell_can_compare_integers_without_naming_their_types`, and one more case in the wallet's `an_approval_of_anything_else_or_by_anyone_else_signs_nobody_in`.

**Cost.** One new library. An approval's gas was not measured again.

| Other option | Why not |
|---|---|
| A feature for passkeys | Cells that use them would break twice: the feature, and then inference |
| A scanner of our own | It would guard logins, and need every escape |
| Undo 897 | Some clients' passkeys would never work |
