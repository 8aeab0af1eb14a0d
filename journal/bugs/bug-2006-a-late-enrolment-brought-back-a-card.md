# Bug 2006: a late enrolment brought back a replaced card

**Found by** the tester of the clients.

**How it showed.** The provider was slow over one setup. The buyer reloaded, and gave another card and address. The first request then overwrote both, and its card was charged. After `forget`, it brought the details back.

**Cause.** Nothing said which of two requests was the later.

**Fix.** The device signs the time with its details, by the organiser's clock, and the office caps that at the time of arrival. `set_details` keeps the newest.
`forget` first touches a file for that buyer, beside the event's keys. The office seals nothing that was given before then. It looks again afterwards, and destroys the new key if `forget` came between.

| Other option, none built | Why not |
|---|---|
| Stop when the client has left | A proxy may hide that, and the call may be on its way already |
| The time of arrival alone | A request can be held up before the server too |
| A revision that the device has read | A repeat of a request that worked would be refused |
| `forget` tells the cell | The bridge seals before the cell can refuse, so the logs would have the details under a living key |

**Test.** "details that arrive late replace neither newer ones nor an erasure". The second look has none.

**Cost.** A row for each buyer, and a file for each erasure. If the server's clock is set back, a change of card is refused until it has passed that buyer's last one. If one call of `set_details` outlasts both a `forget` and the buyer's next card,
the second look erases that card too.
