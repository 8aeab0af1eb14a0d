# Bug 219: a caller's upgrade was refused for an item that only its callee stores

**How it showed.** After a stored type had changed in one cell, deploying another that only called it was refused, as it "would misread" a map that it did not have.

**Cause.** A module described the stored items of every crate that it depended on.

**Fix.** A library's item is a module's only if its code uses it, and an item's type is compared only if the cell has data in it. See [types.md](../types.md).

**Test.** `a_caller_is_not_refused_for_its_callees_items_even_if_it_has_one_of_the_same_name`.
