# Bug 1785: an upgraded bridge repeated a post with another body

**Found by** the tester of the fixes to the box office and the bridge.

**How it showed.** Version 13 posted a large `u64` as a number, and the repeat had a string. The provider, which had taken the money, answered 422.

**Cause.** Posts shared their JSON with what `tess` shows, so the fix of 860 changed them. The shorter decimals of `f32`s had changed them in the same way.

**Fix.** Posts have a form of their own, `Numbers::Fixed`, which is version 13's. Sealed fields in a post have it too.

**Tests.** `a_post_has_the_largest_u64_as_a_number` and `fixed_numbers_are_written_as_version_13_wrote_them`.

**Cost.** This undoes 860 for posts: a webhook that uses a plain `JSON.parse` rounds such a number, as before. Replies and reads keep the strings.

| Other option | Why not |
|---|---|
| Empty the outboxes before upgrading | Whoever misses the step loses money |
| Strings only for entries made after the upgrade | Nothing tells which release's bridge first posted an entry, and a webhook that expects a number may answer 400, which is final |
