# Bug 2170: a restored subnet 0 took no more orders

**Found by** the tester of the fix of [bug 2025](bug-2025-older-tenants-number.md).

**How it showed.** Governors without a delegate upgraded, took a backup, admitted a tenant by order, and restored subnet 0. Their next order was still pending there after 100 s.

**Cause.** A circle. The missed admission waited for the census, that for the streams, those for `realign`, and that for a later order which named a delegate.

**Fix.** An order no longer depends on the census, in the manager or in `tess`. The delegate's calls still do, and a delegate can realign.

We weighed three other ways, and built none. Letting the missed admission fail would leave subnet 0 without a tenant that it had confirmed. Letting one governor realign would give one key the power to run messages again, and neither mends [bug 2171](bug-2171-old-tess-burns-an-admission.md).
Undoing the whole census would give the delegate alone the power that now takes an order.

**Test.** `an_order_admits_a_tenant_before_the_census`.

**Cost.** Bug 2025 is open again for orders before the census.
