# Bug 1225: an order could not skip a release of a large module

**Who found it.** The tester of the change that brought [kept modules](../kept-modules.md), on real processes. That change caused it.

**How it showed.** `tess govern propose deploy` failed for a module of 400 KB, and named no way on.

**Cause.** Every kept module went into the one order.

**Fix.** Modules that the subnet has are left out. If the rest do not fit, the order only stores kept modules, and `tess` says to propose again. Cutting between upgrades was rejected, since the cell would serve from a release in between.

**Tests.** `kept_modules_that_do_not_fit_in_the_order_get_one_of_their_own`.

**Cost.** Such an upgrade takes more than one order.
