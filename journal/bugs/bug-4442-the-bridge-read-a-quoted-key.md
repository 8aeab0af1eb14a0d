# Bug 4442: the bridge read the row of a key with quotes round it

**Fixed.** Found by three older tests in a full run. The fix of [bug 860](bug-860-a-pass-wrapped-its-time.md) had caused it, and no release had it.

**The cause.** The bridge turned a request's key back into JSON text, and gave that to the code that reads a word of the command line. Once a word kept its quotes, a read of `bob` found the row of `"bob"`.

**The fix.** A key goes on as JSON, as a range's bounds always did, so nothing is turned into text and back.

**The tests.** `quotes_are_part_of_a_maps_key_but_not_of_an_idempotency_key`, and `any_text_is_a_key_or_a_person_in_a_body_and_none_is_in_a_path`.
