# Bug 1708: `use pounds::Sum` becomes `use pence::Sum` unseen, if they are aliases

**Who found it.** The tester of cells, on real processes, after the fix of [bug 786](bug-786-aliases-and-namesakes.md).

**How it showed.** Both modules have `type Sum = u64` in both releases. The upgrade is taken, and the cell reads 5 for 500. Version 13 does the same.

**Cause.** An attribute is given only the word `Sum`, and the compiler erases an alias before any trait sees it.

**It stayed open for two versions.** Two crates that differ only in that `use` were built, and their modules are the same byte for byte. So no check by replicas can mend it. These were weighed, and not built:

| Option | Why not |
|---|---|
| Have the attribute read its file's `use` lines | It could not tell whether the old alias still exists. Every move of an alias would be refused, which is [bug 1700](bug-1700-a-renamed-module-was-refused.md) again, and with no way round it. Globs and re-exports would still hide the change. |
| Resolve names in `tess-build` | It could work, and would also see `type Price = Pounds` change. It needs Rust's resolution of modules, globs, macros and `cfg`, across libraries. |
| Refuse aliases in stored types | Programs that build today would not. |

**Fix.** The modules need not be the same. `#[data]` gives an alias a constant of its name, which `use` imports too, and an upgrade over an alias without that is refused. See [declared identities](../type-identity.md).

**Tests.** `an_unmarked_alias_is_refused_until_it_is_marked_and_vouched_for`, and `an_upgrade_is_taken_only_if_two_declarations_are_shown_to_agree`.
