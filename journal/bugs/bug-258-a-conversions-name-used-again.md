# Bug 258: a conversion that was rewritten under its old name was skipped

**How it showed.** A tenant kept one `fn migrate`, which multiplied by 100 in release 2 and added 7 in release 3. Where 507 was due, a cell from release 2 kept 500, and one from release 1 got 12. Both deploys succeeded.
Two branches that each add a `migrate` meet the same.

**Cause.** A conversion was known by its name alone.

**Fix.** It also carries a digest of its source, which replicas and [the crate's record](bug-257-conversions-were-lost.md) compare. Old conversions must go on compiling, so they do get reworded, and `same_as` then names the old digest.
The digest leaves out layout, comments and the modules of types. Otherwise each second conversion of an item would need that line, since it turns the first one's `Account` into `v2::Account`.

**Rejected.** A digest of the compiled function changes with the compiler. Matching two conversions whenever they share any digest would let a leftover `same_as` excuse every later rewrite, so one must name the other's own.

**Limit.** A change in a function or a constant that the conversion uses is not seen.

**Test.** `a_conversions_name_is_not_given_to_other_code_unless_that_says_it_does_the_same`.
