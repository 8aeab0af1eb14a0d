# Bug 275: a library's conversions ran in the wrong order

**How it showed.** A library multiplied a price by 100, and then added 7. `tess` asked for a conversion that calls the second, and then for one that calls the first. A tenant who added them as asked got 1,200 instead of 507.

**Cause.** The fix of [bug 259](bug-259-a-librarys-conversion-skipped.md) required each of a library's conversions, but knew nothing of their order.

**Fix.** Each requirement names the one before it. The oldest that is missing is asked for first, and replicas refuse a module that has them in another order.
The same message had advised adding `same_as` to an existing conversion without asking whether the library's code still did the same. It now asks. That remains the tenant's word, as does calling each of them only once.

**Test.** The kit's `a_librarys_conversions_are_asked_for_and_run_in_its_own_order`.
