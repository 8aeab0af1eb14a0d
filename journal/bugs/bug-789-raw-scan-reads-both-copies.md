# Bug 789: a raw scan read a migration's second copy

The tester of cells found it on real processes.

**How it showed.** While `accounts` was being copied to `accounts@2`, the old module added up `store::with_prefix(b"accounts")`. It got over 80,000 for 5,000, having read the new rows as the old type (P36).

**Cause.** Both copies lie in the cell's own store, and the host hid neither. So a scan that deletes could also take rows out of the copy, the upgrade's handlers saw the old copy beside the new one,
and whatever the new module wrote under the old prefix was freed with it.

**Fix (rule `migration.hidden`).** While a handler runs, the host hides the copy that is not its cell's present module's: the new one while it is made or after a failure, and the old one from the switch on.
`get` and `next` find nothing there, `delete` does nothing, and `put` traps, since the row could not be kept.

| Considered | Why not |
|---|---|
| Say so in the manual | It weakens P36 |
| Build the copy outside the store | The switch would have to move every row in one message, which is what migrations exist to avoid |
| Hide every old copy from an upgrade's handlers | This was built first. But a small map's copy can be dropped, so that a kept handler finds the map where it was. The upgrade therefore names the maps itself |
| Filter in the SDK | Deployed modules would stay wrong |
| A flag in the cell's row, to spare other cells the lookup | Stored rows would need a migration, to save 1,000 gas a message for the length of an upgrade |

**Test.** The kit's `no_handler_sees_or_changes_the_spare_copy` tries all four operations while copying, after a cancellation and after the switch, and reads in an upgrade's handler.
It replaces `a_raw_scan_does_not_see_the_second_copy`, which was expected to fail.

**Cost.** While a tenant has a migration, each of its messages costs one more lookup, and the migrating cell's scans descend twice. Both are outside the message's own gas, so no ending depends on them. A row lists the prefixes.

**What is left.** A client's raw read shows the state as it is, with both copies.
