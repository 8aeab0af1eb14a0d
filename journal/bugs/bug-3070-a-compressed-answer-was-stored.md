# Bug 3070: a webhook's compressed answer was stored as rubbish

**How it showed.** A webhook compressed its receipt, and the order kept the gzip's bytes as text, with no warning.

**Cause.** The post had no `Accept-Encoding`, which allows any coding, and the body was read as UTF-8 whatever its headers said.

**Fix.** The post asks for `identity`. A body that has a content or transfer coding all the same is no last word for a method that takes it, so the entry is posted again, with a warning. A body is read in its `charset`.
Decoding gzip instead would have left Brotli and the rest to be refused anyway.

**Our other readers.** `tess backup` and the box office's reads of its provider now ask for `identity` too. They would have failed to parse, and not stored rubbish. `fetch` decodes what it asks for.

**Tests.** `a_body_is_read_in_its_charset_and_never_through_a_coding`, and `an_order_is_paid_only_by_an_answer_that_says_so_and_can_be_read`.
