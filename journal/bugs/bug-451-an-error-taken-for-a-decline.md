# Bug 451: the event took a provider's error for a decline

**How it showed.** In a review of the cell, before any release.

**Cause.** The bridge takes 400, 410 and 422 for a last word, and the cell freed the seats after any of them. But a provider may answer 400 to the *repeat* of a charge that went through, as when the buyer's card has been erased between two posts.

**Fix.** Only 402 declines. The cell refuses any other error, and the bridge now posts an entry again when its acknowledgement is refused.

**Tests.** `an_answer_that_is_no_verdict_frees_no_seat`, and "a charge that went through, but was answered with 400, is asked about again and gives its ticket".

The same review asked whether a seed that is under way when the opening moves could draw a later list. A seed now counts only for the list for which it was asked. We could not make that race happen in the kit: its test passes without the guard too.
