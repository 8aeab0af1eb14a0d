# Bug 151: enrolling a visitor again destroyed a ticket

**How it showed.** A tester of the clients found it, with the real shop in a browser. A wallet's subnet had no quorum for 30 s while a visitor arrived, so the outcome of `enrol` was unknown. The call ran later, and somebody gave
that user a ticket. The visitor tried again, and the shop's second `enrol` emptied the account. The seat stayed sold, and no wallet had its ticket.

**Cause.** `enrol` overwrote accounts, and the shop took an unknown outcome for a failure.

**Fix.** `enrol` leaves an account that exists as it is, so it can be repeated.

**Test.** `enrolling_again_leaves_an_account_as_it_is` fails without the fix.

**Cost.** One read for each account that `enrol` opens. A running shop's wallets must be upgraded to get the fix.

**Independent attack.** In a second tester's rerun the guest kept the ticket, twice. Reading found no way round.
