# Bugs 480 and 481: one digest stood for conversions that did different things

**How they showed.** In [a third independent attempt](../upgrades-tried.md), plain `tess deploy` left 5 where 500 was due, or gave two cells of one module different values.

- **480.** Two libraries each had `pence`, in the same words, for a price of their own. One caller satisfied both. A cell's own conversion in those words hid a library's too.
- **481.** A released conversion was changed unseen, from `la::PRICE` to `lb::PRICE`, from `(old, _id)` to `(_id, old)`, or from `pence::Unit::RATE` to `mils::Unit::RATE`.

**Fix of 480.** `tess` demands as many conversions with that `same_as` as there are libraries with that digest.

| Not chosen | Why |
|---|---|
| Refuse twins, and ask for one to be renamed | A library's lock forbids that, and a tenant cannot change a published library |
| Put the crate's name in the digest | Every deployed digest would change, and so would a crate's when it is renamed |
| Let replicas count | Modules that are already deployed would become invalid |

**Fix of 481.** The digest covers the item's whole path, the parameters where their order can matter, and the module of a type whose constant or function is named. The usual forms keep their digests.
The others are refused once, with the `same_as` to add.

**What is left.** A digest is of words. It does not see a change in a function or constant that they name, or in a `use`, and `same_as` is taken on the tenant's word. A digest of the compiled code would see all that, but changes with each compiler.

**Tests.** `a_conversion_that_several_crates_have_in_the_same_words_needs_a_caller_for_each_library`, `a_conversion_is_another_if_its_items_path_or_the_order_of_its_parameters_changes`, and the digest's own.
