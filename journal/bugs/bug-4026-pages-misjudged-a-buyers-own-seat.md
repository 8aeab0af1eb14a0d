# Bug 4026: pages misjudged a buyer's own seat, and showed an old ticket

**Found by** a tester in Chromium. With two tabs, the storefront said that a seat which the buyer owned had lapsed, or was someone else's. An idle page of the box office showed a refunded ticket until a tap.

**Cause.** The storefront spoke from its own receipts alone. A resting page follows the event, but not its account.

**Fix.** The storefront words both messages when it draws them, from the buyer's tickets and the chart. A resting page says as of when its account is shown, and has a button to check.

**Tests.** "a buyer is not told that their own seat is someone else's, or that its hold has lapsed", and "a page that rests says how old its account is…".

**What is left.** The storefront's first wording stands until the next update shows the ticket, which is under a second.

## Before the next update

Both messages claimed more than the page knew. A refusal does not say who has the seat, so it now reads "6A could no longer be had". A lapse is told only once a certified account from after it shows no purchase under way.

**Test.** "nor before the page has heard who has the seat". **Cost.** A lapse is told up to 2 s later, and not while the wallet's subnet is down.
