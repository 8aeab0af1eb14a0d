# Bug 259: a library's conversion was skipped

**How it showed.** A library that keeps a price gained an `#[upgrade]` from pounds to pence. A cell that used the price took the new library and still held 5. So it did with a library's `#[convert]`, if the cell had a conversion of the same name.

**Cause.** Only `#[convert]` required anything of the module, and that only by name.

**Fix.** A library's `#[upgrade]` is required of every module that uses any of that crate's items. A requirement is met only by a conversion that names [its digest](bug-258-a-conversions-name-used-again.md). A cell that only calls the other crate's cell is asked nothing.

**Test.** `no_conversion_of_a_library_is_skipped_by_a_cell_that_uses_its_items`.
