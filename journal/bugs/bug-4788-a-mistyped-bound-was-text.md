# Bug 4788: `tess read` took a mistyped JSON bound for text

**Found by** a tester, on real processes, as 4765.

**How it showed.** For keys that begin with a string, `--prefix '["York", 5.0]'` gave a certified empty list, and exit code 0. So did the right JSON after a byte order mark.

**Cause.** A word that does not fit as JSON is tried as text, and any text is the name of some city.

**Fix.** For a key of several members, a bound that begins with `[` or `{` is JSON, after any byte order mark. Catching only words that begin with `["` would miss `[York, 5]`, which a shell leaves of one without quotes.

**Test.** `a_bound_with_a_slip_in_its_json_is_not_taken_for_a_city`.

**Cost.** A first member that itself begins with a bracket must be given in an array. The error says so.
