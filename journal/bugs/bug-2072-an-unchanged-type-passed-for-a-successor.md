# Bug 2072: a namesake with one more variant could replace a stored type

**Who found it.** A developer, while looking for a way to fix the rest of [bug 1821](bug-1821-a-successor-that-reads-alike.md). It was shown in the kit.

**How it showed.** An item went from `pounds::Fee` to `pence::Fee`, by a `use` line. `pence::Fee` had one more variant, and a timer still took `pounds::Fee`. Replicas took the upgrade.

**Cause.** The fix of bug 1821 takes a type for a successor if one release describes it and its namesake differently. An added variant is such a difference, though the old type has not changed at all.

**First fix.** A type that both releases describe alike is no successor. A real successor differs from the type whose path it takes, so none is newly refused.

| Option | Why, or why not |
|---|---|
| Hash only an enum's first variant | A successor that widens a later variant would be refused, though version 14 allowed it. |
| Ask whether the newly stored type reads its namesake | It would cover what is left. But it walks two types for each pair, where hashes take one step, so a module's work would no longer be bounded by its length. Not built. |
| **Also compare one path's hashes in the two releases** | Chosen. |

**Cost.** None. We first added a flag for replaying blocks of version 14, but [no release does that](bug-501-replayed-in-another-order.md). No module changes.

**What that left.** The upgrade is still taken if, in the same release, an enum within the old type gains a variant too.

## Fixed in version 16

The hashes are deleted. A type at another path is another type, unless `moved!` says otherwise. See [declared identities](../type-identity.md).

**Test.** `a_namesake_with_more_variants_replaces_no_type`.
