# Bug 3031: a raw identifier stopped a cell's build

**Found by** a tester of [declared identities](../type-identity.md), before any release had it.

**How it showed.** `#[data] struct r#Sum` gave "custom attribute panicked". A handler such as `r#move` goes through the same code.

**Cause.** `format_ident!` strips `r#` from its arguments, but not from a name that its text captures.

**Fix.** The two such names are arguments. The test is `a_raw_identifier_may_name_a_type_an_item_or_a_handler`.

**Found beside it, and left.** A declaration reads each plain name as a value, to find an alias's constant. If a glob gives that name to a *generic* tuple struct or variant, the compiler cannot infer its parameters.
`mod v1 { use super::*; #[data] struct Bill { .. } }` beside a `struct Bill<T>(T)` is such a case. Rust has no way to name a value without inferring them. Writing `Bill<>` skips the look-up, and the changelog says so.
