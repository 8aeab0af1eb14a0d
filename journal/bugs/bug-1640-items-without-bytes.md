# Bug 1640: a short value could be shown as millions of items

**Who found it.** It was a lead from reading the code, which a test confirmed.

**How it showed.** A string of 8,000 bytes and then a list of `()` decoded to a million JSON values, of 32 bytes each, in `tess` or a bridge.

**Cause.** Each byte that was read allowed more JSON, and items that take no bytes could spend that allowance.

**Fix.** Such items share one allowance, which does not grow. Refusing them all was rejected, since `[(); 2]` is a valid type.

**Test.** `other_bytes_allow_no_more_items_that_take_none`.

**Cost.** A value with over 524,288 such items is shown as hex.
