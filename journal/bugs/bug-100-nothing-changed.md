# Bug 100: the storefront said "Nothing changed" of a purchase that may have taken the money

**How it showed.** By reading, during an attack on what the storefront says. For any certified failure of a buy or a gift, it told the buyer that nothing had changed.

**Cause.** A failure undoes only the step that failed. If that is the wallet's last step, as it could be after a faulty upgrade, the money has been taken and the seat sold. The verdict does not say which step failed.

**Fix.** For a buy or a gift, the page says that the shop could not finish, and tells the buyer to check their tickets and balance. `Busy` comes only from a first step, and keeps its words.

**Test.** "a purchase that has failed is not said to have changed nothing". The attack is kept as "no lie that all three gateways tell gives a purchase a verdict, before or after a reload". It tries every rejection and five false
or misleading proofs, and found nothing.

**Cost.** None.

**Independent attack.** None beyond running its tests.
