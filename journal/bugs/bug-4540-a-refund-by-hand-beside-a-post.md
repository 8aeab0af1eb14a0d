# Bug 4540: a refund that is made by hand just as it is posted is paid twice (open)

**Found by** reading, while bug 4016 was fixed. Only SECURITY.md had it.

**How it shows.** `serve` reads the provider's ledger, finds no refund of a ticket, and posts one. Someone refunds the ticket at the provider in between. If the charge was for several tickets, the provider pays both.

**Why it is open.** A refund by hand passes through nothing of Gatehouse's, and has no idempotency key. Whatever is read, the hand can act between that reading and the post. Only the provider sees both, so only it can refuse one.

| Option | Why not |
|---|---|
| Read the ledger for each refund, just before its post | It shortens the window to one round trip, and cannot close it. A cancellation would read a long ledger millions of times |
| Have the adapter refuse a second refund of one reference | The adapter has the same window towards its provider. A mock that did so would only hide the bug |
| Charge each ticket alone, so that the provider refuses a refund of more than the charge | It would end the bug. But an order could then be paid in part, and providers take a fee for each charge |
| Take the second payment back | It charges a card without its owner's word |

## Why no rule of Gatehouse's ends it

A second reader tried again, and agrees. Take two runs that differ only in a refund by hand, which reaches the provider just before the post. Gatehouse sees the same in both until it has posted. It must post in the run without that refund, so it posts in both. And if the hand comes just after the post, Gatehouse has already done all that it does.

So the post must carry a condition that the provider checks as it pays. There are two.

- **No refund has this reference yet.** Some providers offer that. Their adapter answers 409, and `serve` then finds the refund in the ledger and settles it, as "a refund that the ledger gets while its posts are answered 409 ends" shows. The guide now asks for this. Gatehouse cannot supply it for a provider that lacks it.
- **The charge has this much left.** Every provider checks that, but it protects only a charge of one ticket. With a charge for each ticket, an order that is declined halfway has moved money, which breaks the rule that an order is paid in one step or not at all.

Counting the second payment towards another ticket of the order was also considered. That voids a ticket which nobody has returned.

`gatehouse report` lists the repeat, and the manual says to stop `serve` before a refund by hand.

**Test.** "open bug: a refund that is made by hand just as it is posted is paid twice, and the report says so".
