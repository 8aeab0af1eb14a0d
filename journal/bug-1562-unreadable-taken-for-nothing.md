# Bug 1562: a wallet took `Unreadable` to mean that nothing had happened

**Found by** the tester of bug 17's fix, by reading.

**How it showed.** A faulty upgrade makes a section sell a seat and then fail in a later step. The wallet refunded the buyer and said `Undone`, while the seat stayed sold. A gift came back to its giver though the other wallet had it too.

**Cause.** Three answer handlers treated every failure alike. The SDK's first example refunded in the same way, and the auction house turned `Unreadable` into a refusal, which says that no bid was placed.

**Fix.** Nothing is put back while the callee may have committed.

| Step | On `Unreadable` |
|---|---|
| `transfer` | The wallet has the section undo it. That is safe either way, since a section refuses to undo what it has not done |
| `sell`, `receive` | The handler traps, so the call is `Unfinished`. The money stays in `buying`, or the ticket in `giving` |
| The SDK's example, and the auction house | The handler traps |

The ballot and the event ask only for random bytes, and the lot for its own deletion. The diary notes what it was told, and undoes nothing. The storefront already tells `Unfinished` apart.

**Tests.** The wallet's `unreadable::`, with a cell that commits and then fails. The examples' changes have no test of their own.

**Cost, and what else was considered.** An unfinished deal waits for the owner to settle it by an upgrade. Asking the section afterwards would settle a buy, but every buy would then carry its seats in its context, and the cell to be asked is the faulty one. It cannot settle a gift, which may have been given on.
