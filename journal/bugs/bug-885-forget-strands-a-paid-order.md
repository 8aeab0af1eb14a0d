# Bug 885: a paid order was never settled after `forget`

**Found by** the tester of the box office. A charge went through, `serve` died, and the buyer was erased. The repeat lacked the card, and the provider refused a known key with another body.

**Cause.** `forget` ignored open charges.

**Fix.** It refuses, before it erases anything, if the provider's ledger shows one of the buyer's open charges as taken, or cannot be read. Refusing for any open charge was the first idea, but then a provider whose charges are down would keep a buyer from being erased before the card is charged (bug 829). Keeping the first body for repeats is bug 829 itself.

**Test:** the box office's `forget.test.ts`.

**Cost.** With a charge open, `forget` needs the provider and its secret. A post that arrives between the check and the erasure and whose answer is lost, or a decline whose answer was lost, is still repeated without the card. The guide tells adapters to go by the key.

## The race

The cell now notes each charge that the provider turns away without a verdict. `serve` looks those up in the ledger every 5 s, and settles as paid the ones that are there. That also covers `tess sealing destroy`.
Scanning all open charges for erased cards would open every card of a long backlog each time. The test is "a charge that is taken while its buyer is erased is settled, though its repeat is turned away".

## A lost decline

A charge that the ledger lacked was not taken for declined, since the provider may only be late. So a lost decline kept its seats for ever if the provider, against the guide, turned its repeat away.

No wait proves that money will never move, so the fix does not rest on one. Once such a charge's card is erased and the ledger has lacked it at six looks, `serve` has the cell *abandon* it, which declines the order.
`serve` goes on looking every 30 s, across restarts. If the payment appears, the cell refunds it, voids the tickets and frees no seat a second time.

| Other option, none built | Why not |
|---|---|
| Decline, and stop looking | A late charge takes money for nothing |
| A sixth route, which asks the provider for a key's verdict | Every adapter would have to change, and the fault is in those that ignore the guide |
| Abandon any charge that is turned away | While the card exists a repeat may succeed, as after a mistake in the adapter |

**Tests.** "an erased buyer's charge that gets no verdict frees its seat, and is refunded if it is taken late", on real processes, and `an_abandoned_charge_frees_its_seat_once_and_a_late_payment_goes_back`.

**Cost.** A buyer whose payment shows over 30 s late gets the money back in place of the ticket. An event with an abandoned charge fetches its ledger every 30 s.
