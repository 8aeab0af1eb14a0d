# Bug 274: different conversions had one digest, and a const parameter could still hide

**How it showed.** A second independent attempt on the fixes of bugs [258](bug-258-a-conversions-name-used-again.md) and [260](bug-260-const-parameters.md) left 5 in one cell and 500 in another of the same module.
It had moved a statement out of an `if`, or changed `pence::RATE` to `mils::RATE`, and the digest stayed the same. It also changed `F<2>` to `F<4>` unseen, where the parameter was named `TYPE` or only passed to an alias that ignored it.

**Cause.** The digest left out all braces, brackets and semicolons, so that a formatter could not change it, and the module of every word with a capital. A const parameter counted as used if its name was anywhere in the macro's own output.

**Fix.** The digest leaves out only the braces round a closure's or an arm's one expression, and only a type's module. A formatter can now change it in rare cases, which ends in a refusal that names the `same_as` to add.
No release has the old digests. A const parameter must be the length of an array in one of the type's own fields.

**Tests.** `a_digest_changes_with_a_blocks_end_and_with_a_constants_module` and `a_const_parameter_that_the_description_would_lack_is_refused`. The test that pins one digest has its new value.
