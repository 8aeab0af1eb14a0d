# Bug 786: three changes of a stored type went unseen

**Who found it.** The tester of cells, on real processes.

**How it showed.** An upgrade took `Pence` for `Pounds` and `(Debt, Balance)` for `(Balance, Debt)`, all aliases of `u64`, and `pence::Sum` for `pounds::Sum`. Each read 5 or 0 for 500.

**Cause.** A description had only the last name of a type, and the compiler erases aliases before any trait sees them.

**First fix, in version 14.** A fourth section, `tess.declared`, describes items, keys, timers and answers' contexts again. The compiler supplies each `#[data]` type's module. Each attribute supplies the names of the types in the one declaration that it is given,
as it already does the names of fields. No file is read, and no name is resolved. Replicas refuse an upgrade only where the two modules contradict each other:

- one alias or path stands where another did;
- an alias has left one place in a declaration for another;
- a type has another module, and either of the two types is in both releases, so that it cannot have moved.

| Option | Why, or why not |
|---|---|
| Put modules and aliases in `tess.named` | Every module of version 13 would need a conversion, and every client's digests would change. |
| `core::any::type_name` | It is not stable, not constant, and has no aliases. |
| Refuse aliases in stored types | Programs that build today would not. |
| Count every difference in the new section | Moving a type, `mod v1`, naming a `u64`, and rolling any of those back would each need a conversion. A key cannot have one. |
| **Count contradictions** | Chosen. A module of version 13 has no such section, so it contradicts nothing, with no rule of its own. |

An item that a pending `#[convert]` converts is not compared, since the conversion is its author's word on what the bytes meant.

**Cost.** A module describes its stored types a third time, at 48 gas a byte when it is loaded. Renaming an alias is refused as renaming a type is, though writing the bare type mends that.

**What that left.** `type Price = Pounds` may become `type Price = Pence`. No attribute is given that line, and the two modules are the same byte for byte, as they are when a bare `u64` changes its meaning.
A type that is imported by `use`, and whose old module is deleted as its new one appears, is exactly a type that has moved. A change in the very upgrade from a module of version 13 is unseen, since that module does not say what it had.

## Fixed in version 16

We had called those three impossible to see. They are, but they can be refused until the author says which is meant. [Declared identities](../type-identity.md) do that.

**Tests.** `an_alias_that_comes_to_stand_for_another_needs_a_conversion`, `a_type_or_an_alias_at_another_path_is_refused_until_its_move_is_declared` and `an_alias_or_a_namesake_needs_a_vouch_after_a_module_of_version_13`.
