# Bug 1050: `tess govern submit` exited with 0 for orders that were not carried out

**Found by** the tester of the operator's tools.

**How it showed.** One was a deploy for a subnet that lacked the tenant. The other was a missed order that failed when it was made up for.

**Cause.** Both got only a remark.

**Fix.** The first is refused before it uses its number. The second exits with 3.

**Test.** `submit_fails_if_an_order_is_not_carried_out`.

**Cost.** None.
