# Bug 1705: a cell whose `#[init]` had the name of a module or a crate ceased to build

**Who found it.** The tester of cells, on real processes, after the fix of [bug 779](bug-779-family-guard-compared-nothing.md).

**How it showed.** `mod init { .. } #[init] fn init() { init::go() }` gave E0428, and a crate of the handler's name gave E0599.

**Cause.** The typed stub was a type with the function's name, and types share their names with modules and crates.

**Fix.** The stub, which no release has had, is now `typed_NAME`. Declaring it only for a `pub` handler would still have broken those. A glob import would have given way to a module, but hidden a crate.

**Test.** `an_init_may_have_the_name_of_a_module_or_a_crate`. `a_creator_that_was_built_for_another_init_creates_nothing` uses the new name.

**Cost.** This stub is not named as those of other handlers are. A module that is called `typed_NAME` would clash with it.
