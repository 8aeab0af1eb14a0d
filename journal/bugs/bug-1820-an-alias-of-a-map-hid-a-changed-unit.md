# Bug 1820: behind a generic alias of `Map` or `Value`, `Pounds` could become `Pence` unseen

**Who found it.** The tester of cells, on real processes, after the fix of [bug 1702](bug-1702-an-alias-could-not-always-come-or-go.md).

**How it showed.** With `type ById<V> = Map<u32, V>`, an item went from `ById<Pounds>` to `ById<Pence>`. Replicas took the upgrade, and 5 pounds were read as 5 pence.

**Cause.** `#[stored]` cannot tell which argument of an alias is the key and which the value, so it recorded none.

**First fix.** The value's label has the whole type as it is written, at position 1, which only another alias of an item shares. So `Map<Id, Pence>` may still become `Balances<Id>`.
Such a map's key had no line at all. It now has one, which shows the key's `#[data]` types, so that they are not taken for aliases.

| Option | Why, or why not |
|---|---|
| Take the last argument for the value | That was bug 1702. |
| Put the written type in the key's label too | Keys cannot be converted, so `ById<Pounds>` could never become `ById<Pence>`. |
| Have the compiler place the arguments, by wrapping each in a marked type | An alias that uses an associated type of its argument would cease to compile. Not tried. |
| **The written type in the value's label** | Chosen. |

**Cost.** One more line in the module for each such item. Writing one alias of a whole item for another is refused, as with any alias.

**What that left.** If the changed argument is the key, the upgrade is refused, but a conversion of the map's values in that release excuses it.

## Why the rest stayed open

With `Counts<K> = Map<K, u64>` or `Counts<V> = Map<u64, V>`, a module has the same lines. So replicas must allow the conversion for both or for neither. These ways were weighed, and not built:

| Option | Why not |
|---|---|
| Let no conversion excuse an alias's argument | It refuses `ById<Pounds>` to `ById<Pence>` with a conversion, which the manual promises. |
| Excuse only a name that the conversion's return type has | A conversion may as well return `u64`, or an alias that holds the name. |
| Describe each argument, and look for it in the key and the value | It decides nothing if both hold a `u64`, as those of a map from prices to counts do. |

## Fixed in version 16

An alias of a whole item counts as unmarked in both the key and the value, so no conversion excuses its arguments. To convert the values, write `Map<K, V>` out, which says which is the key. See [declared identities](../type-identity.md).

**Test.** `a_conversion_of_values_cannot_excuse_the_key_of_a_maps_alias`.
