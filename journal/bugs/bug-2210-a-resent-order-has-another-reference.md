# Bug 2210: a resent order has another reference than its charge

**Found by** reading, during the fix of bug 2005.

**How it shows.** A restore loses an account and its paid order. The buyer joins again under another number, and the page resends the order, which is charged once.
Its refund names the new reference, so the provider rejects it, or takes it from a lost order that had that reference. `report` disagrees about both references.

**Cause.** A reference has the buyer's number, and a refund names its charge by nothing else.

**Fix.** A new order's reference is the event's id and its charge's id, which a resent call keeps and no other order gets. Such ids go in a new map, `reference_ids`, in place of `charge_ids`.
So the map tells the style, version 15's orders keep their references and keys, and an order stores no more rows than before.

That leaves the orders that have numbered references. The bridge now posts refunds to a relay in `serve`, which reads the ledger first:

| The ledger has | The refund is |
|---|---|
| a refund with this entry | settled |
| the charge, by its `entry`, under another reference | posted with that reference, under the same key |
| two charges with that reference, or none | held |
| the charge without `entry`, and another of that amount which is no present order's | held |
| a refund of that charge and ticket, under any key | settled, which ends [bug 2005](bug-2005-a-restore-charged-one-tap-twice.md) for refunds |

`report` lists what is held, and `gatehouse settle` takes the organiser's verdict. The cell now takes `charged` and `refunded` from the organiser too, because the bridge's key must sign nothing else.

| Other option, none built | Why not |
|---|---|
| A refund also carries its charge's id | It needs a conversion of the outbox, and every adapter would have to learn the field |
| Check only numbered references | An order that version 15 charged and version 16 runs again has a new reference in the cell and an old one at the provider |
| Hold every refund whose ledger lacks `entry` | It would stop the refunds of every upgraded event with such an adapter, though it was never restored |
| Answer 402 in place of holding | The ticket would admit again, and an earlier post may yet move the money |
| Keep a reading of the ledger for some seconds | A restore can fall within them. A reading counts for the refunds that were open before it began |
| Read the ledger for each post | A cancellation would read it once for each ticket |

**Tests.** `the_refund_of_an_order_that_ran_again_for_another_buyer_number_names_its_charge`, which was expected to fail, `refund-check.test.ts`, and `numbered-references.test.ts`, which upgrades version 15's own cell.

**Cost.** The cell's code grew from 239,999 to 245,883 bytes, with the fix of bug 2270. A refund takes one more hop on the loopback. An event that has no numbered charge reads the ledger once for each start of `serve`. Any other reads it, and its orders, for at most a fifth of the time, unless one reading takes over 5 s.

**Two orders that swap.** Two orders of one amount may both be resent after a restore, and each get the other's numbers. A ledger without `entry` is then the same, row for row, as if they had not, so each refund went to the other's card, as a tester showed.

But the cell shows which orders may have run twice. A charge's id begins with the second in which its order was made, and a call that a restore has lost runs much later than that. So a refund is now held if its order ran over 2 s from that time, its charge has no `entry`, and another such order has its amount. That spares the events which the third option above would have stopped.
The test is "two orders that may have swapped their numbers are held, unless the ledger has their entries". It costs a verdict by hand for version 15's orders that were merely slow.
