# Bug 3060: Pay charged a card that the buyer had just replaced

**Found by** a tester of the pages, in Chromium.

**How it showed.** A tab came back from the provider with a new card while another had left an order. It showed no status and no refusal, and with a slow provider Pay charged the old card. No page said which card would pay.

**Cause.** All tasks wrote one status, so the first to end made the page idle and the last hid the others' results. And only the tab that came back knew of the new card.

**Fix.** Tasks run one at a time, the card first, and each result stays beside the others. The request is kept in `localStorage` until the office has answered it. Every tab sends it, shows the answer, and does not pay meanwhile.
The page names the card and the address beside Pay, and Pay is dead for a moment when they change. The cell has only the time at which the card was given, so the device keeps the rest and shows it if that time matches.

| Other option, none built | Why not |
|---|---|
| A Web Lock during the check | It ends when the tab closes, while the request may still arrive |
| `order` names its card | Orders that pages have stored would fail, and it would not tell the buyer of a refusal |
| The card's label in the cell | It is personal, and the page cannot open a sealed field |

**Tests.** "a card that is refused is said to be, though the page also finishes a left order", and "no tab pays while another changes the card, even a closed one, and Pay names the card".

**Cost.** One more entry in the account's subscription, and one more request to the office for each other open tab. A buyer who has given a new card cannot pay while the office is away.
