# Bug 833: a paid charge never settled if its webhook closed TLS without notice

**Found by** the tester who tried other systems' public bug reports. Python's standard server answered 200 without a length, and closed. After eight such posts the order was unpaid.

**Cause.** Any error in the body threw the status away. A body that stalled or was shorter than its length did the same.

**Fix.** Once a final status has come, nothing that befalls the body is an error. The first idea was always to acknowledge what had come, but one broken connection would then store half a receipt for good. So a body that ends before its announced end is asked for twice more, if the cell's method takes it.

**Test:** `bridge::outboxes::an_answer_without_a_length_is_the_last_word_though_tls_is_closed_without_notice` and `a_body_that_is_cut_short_is_asked_for_twice_more_and_then_taken_as_it_is`.

**Cost.** A body without a length cannot be told from one that was cut.
