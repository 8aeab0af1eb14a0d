# Bug 4025: going back replaced a buyer's card by an abandoned one

**Found by** a tester in Chromium.

**Cause.** The address kept `?setup=` until the card was taken, and each visit to it made a request with a new time. So going back also repeated a refusal.

**Fix.** The page clears its address once the request is stored, which is what a reload resumes. It takes no `setup` from an address that it reached by going back.

**Test.** "going back gives no abandoned card again, and repeats no refusal".
