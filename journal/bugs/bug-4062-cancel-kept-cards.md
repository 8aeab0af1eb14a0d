# Bug 4062: `cancel` kept the card of every buyer without an order

**Found by** a tester.

**Cause.** The sweep walked the orders, and removed only their buyers' cards.

**Fix.** It then walks the cards, under [the same driver](bug-4058-a-second-cancel-ran-out-of-gas.md). A cancelled event also refuses `set_details`, since a join under way could store a card behind the sweep.

**Test.** `no_card_is_left_and_none_is_taken_afterwards`.

**Cost.** One block for each 1,000 cards.
