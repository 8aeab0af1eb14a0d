# Bug 1202: a refused deploy upgraded the cell, and stopped the sale

**Found by** the tester of the box office's fixes. The new release's first deploy had a file that clashed with the sale. It said only that, but the running `serve` could no longer enrol, and its pages could not order.

**Cause.** The first fix of [bug 880](bug-880-failed-deploy-changed-prices.md) upgraded before `amend`. We had judged an upgrade harmless.

**Fix.** The order is build, `amend`, and then the issuer, the upgrade and the rekeying. If the module changes, the command says that `serve` needs a restart, on a failure too. Checking for clashes in the command would have written the cell's rules twice.

**Test.** `earlier-event.test.ts` deploys a clashing file first.

**Cost.** None.
