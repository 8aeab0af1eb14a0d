# Bug 781: a library's conversion was skipped if its items were in another crate

**Who found it.** The tester of cells, on real processes.

**How it showed.** A library changed from pounds to pence, with an `#[upgrade]` handler. Its items were in a crate of their own. The cell was rebuilt and upgraded without a word, and 5 pounds read as 5 pence.

**Cause.** A library's handler was required only if the module used an item that the same crate declared.

**Fix.** It is required if the module uses an item of any crate on which the library depends, which `cargo tree` tells. That library's lock is checked too, also for a `#[convert]` of another crate's item.

**Tests.** `a_librarys_conversion_is_required_and_does_not_run_if_it_may_have_changed_since_its_release`.

**Cost.** A build with conversions runs cargo once more. Inlining hides whether a crate's code is used, so the rule errs towards asking: a cell that only calls another, and shares a crate of items with it, needs an empty conversion for each of that one's `#[upgrade]` handlers. The error says so.
