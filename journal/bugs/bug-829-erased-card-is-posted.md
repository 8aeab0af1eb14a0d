# Bug 829: an erased buyer's card was still posted and charged

**Found by** the tester of moves and the bridge. The provider was down when `gatehouse forget` ran. The first post that reached it, 5 s later, had the card's token.

**Cause.** The scan opened an entry once, and the delivery kept that text for all its retries.

**Fix.** An attempt opens the entry after it has got its place at the webhook, and nothing of the value is kept between attempts. See [the design](../outbox-attempts.md).

**Test:** `bridge::outboxes::an_erased_value_is_in_no_later_post_whether_that_is_a_repeat_or_has_waited_for_its_turn`.

**Cost.** A key's file is read for every post. A post that has been opened, and is dialling when the key is destroyed, still goes out.
