# Bug 3034: a proxy's 429 dropped a buyer's new card

**Found by** a tester of [bug 3060](bug-3060-pay-charged-a-replaced-card.md)'s fix, in Chromium.

**How it showed.** A limiter answered the card's request with 429 and JSON of its own. Both tabs showed an empty error, forgot the request, and offered to pay with the old card.

**Cause.** `ask` took any 4xx with JSON for the office's refusal.

**Fix.** A refusal must have the office's `error`, and a status other than 408 or 429. After anything else the page asks again, and keeps the request. It does not read `Retry-After`.

**Test.** "a new card outlasts a proxy's errors".

**What held.** A card that was changed while the office gave 503, across a closed tab and a reload. If two tabs have the provider's form open at once, the first card takes the second form's name, which the page shows beside Pay.
