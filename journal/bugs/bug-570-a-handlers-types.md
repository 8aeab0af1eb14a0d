# Bug 570: an upgrade handler's digest left out its parameters' types

**How it showed.** An outside retest of [bug 481](bug-480-twin-conversions.md) edited a released `#[upgrade]` handler from `(fee: Pence)` to `(fee: Pounds)`, from `(fee: u8)` to `(fee: u64)`, and from `(_a, old)` to `(old)`.
Plain `tess deploy` took each, and two cells of one module ended with 5 and 500, or 255 and 500.

**Cause.** Bug 481's fix gave handlers the rule of `#[convert]`, which digests only the parameters' names, and only where their order can matter. A conversion's types are in the schema, but a handler's are not.

**Fix.** A handler's digest has its parameters whole. A second retest found `a::Fee` and `b::Fee` still alike, so their types' modules count too. One without parameters keeps its digest. One with them is refused once, with the `same_as` to add. That page's limits remain: a digest sees words, and not what they name.

**Test.** `an_upgrade_handler_is_another_if_a_parameters_type_changes_or_one_goes`.
