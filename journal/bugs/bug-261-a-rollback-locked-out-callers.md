# Bug 261: rolling back a new variant locked out every untyped caller

**How it showed.** Release 2 added a variant to a refusal, and the cell went back to release 1. Every call that named no types then failed, as those of older modules do, though the method had exactly its first types again.

**Cause.** A shorter enum counted as any other change, and the longer one was recorded as the first.

**Fix.** A method that only drops variants goes on taking such calls, since a dropped variant fails to decode. Its longer types are still recorded. So its enums may grow back to those, but a variant's number cannot be given another meaning.

**Test.** `untyped_calls_outlive_the_rollback_of_a_new_variant_but_not_the_reuse_of_its_number`.
