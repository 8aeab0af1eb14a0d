# Bug 248: a gift that was tried again gave away another ticket

**How it showed.** A buyer gave a ticket to a number that nobody has, was told so, and typed the right number into the same row. That row now held another ticket.

**Cause.** A wallet takes a gift out of the account's list, and appends it if it comes back. The page showed the list in the wallet's order.

**Fix.** The page sorts tickets by section and seat. That alone would leave a gap: the refusal can be shown up to 800 ms before the account that has the ticket again, and the next ticket would be in its row meanwhile.
So a ticket also keeps its row, with its button off, while its gift waits, and after a certified `Undone` until the account has caught up.

**Test.** "a gift that is tried again in the same row gives the same ticket", in Chromium.
