# Bug 1562: a wallet took `Unreadable` to mean that nothing had happened

**Found by** the tester of bug 17's fix, by reading.

**How it showed.** A faulty upgrade makes a section sell a seat and then fail in a later step. The wallet refunded the buyer and said `Undone`, while the seat stayed sold. A gift came back to its giver though the other wallet had it too.

**Cause.** Three answer handlers treated every failure alike. The SDK's first example refunded in the same way, and the auction house turned `Unreadable` into a refusal, which says that no bid was placed.

**Fix.** Nothing is put back while the callee may have committed.

| Step | On `Unreadable` |
|---|---|
| `transfer` | The wallet has the section undo it. That is safe either way, since a section refuses to undo what it has not done |
| `sell`, `receive` | The call is `Unfinished`. The money stays in `buying` until [the buy is settled](#settling-a-buy), or the ticket in `giving` |
| The SDK's example, and the auction house | The handler traps |

The ballot and the event ask only for random bytes, and the lot for its own deletion. The diary notes what it was told, and undoes nothing. The storefront already tells `Unfinished` apart.

**Tests.** The wallet's `unreadable::`, with a cell that commits and then fails. The examples' changes have no test of their own.

**Cost, and what else was considered.** At first an unfinished deal waited for the owner to settle it by an upgrade. Asking the section afterwards would settle a buy, but every buy would then carry its seats in its context, and the cell to be asked is the faulty one. It cannot settle a gift, which may have been given on.

## Settling a buy

The wallet needs no list of seats after all. It counts the unsettled seats by user and section, and asks the section for the seats that this user has bought there, at pauses that double from 0.1 s to a minute. Those without a ticket are the buy's.
Every seat has one price, so the user gets these and the money for the rest.

| A seat could also lack its ticket because of | What rules it out |
|---|---|
| Another buy or gift of the user's that is under way | The wallet asks only while there is none, and again if the tickets have changed by the answer |
| A gift to the user that the section has made and the wallet has not heard of | The section notes each seat that was ever given, and leaves those out |

A list of seats in the context would not have ruled out the second. A trap undoes the record, so the buy ends as `Unfinished` in one more step.

**Tests.** `an_unfinished_buy_that_sold_nothing_is_refunded_and_takes_no_gift_for_its_seat`, and `an_unfinished_buy_ends_with_the_ticket_or_the_money_once_the_section_is_sound_again`, which was expected to fail.
That one made 100 blocks without letting the kit's clock move. Asking with no pause was tried for its sake: the kit then never came to rest, and three tests failed after 10,000 blocks. It now lets one second pass, and asserts the same.

**Cost.** A gift writes one more row in its section, at most one for each seat. A buy that goes well does no more work. A user who has bought more seats of one section than fit in a reply, about 4,090, is not settled.
A gift that version 14 or the faulty module began, and that has not ended, is not left out.

## A gift is still open

The giver's wallet would have to repeat `receive`, and the other wallet to know whether it has had that gift. Its tickets cannot tell, since the ticket may have been given on and be on its way back. Only a receipt could,
and the module that would have had to write it is the faulty one. `an_unfinished_gift_ends_once_the_other_wallet_is_sound_again` is expected to fail.

A second reader found a way that needs no receipt, and did not build it. The section could keep the `seq` of each seat's last transfer in `given`. A wallet whose user lacks the ticket, and has no gift under way, has then never had it if the giver's transfer is still the last.
That adds 8 bytes to every gift of the measured on-sale, needs a conversion of `given`, and takes a timer in the giver's wallet and a call in each of the other two cells.
