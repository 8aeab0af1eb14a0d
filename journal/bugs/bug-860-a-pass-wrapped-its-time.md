# Bug 860: `passIssuer` wrapped a time that did not fit

**Found by** the tester of the clients, as one of six small things.

**How it showed.** A pass that ended at 2^64 µs was issued, and its calls got `BadPass`.

**Cause.** The time was cut to 64 bits without a check.

**Fix.** A time before 1970 or beyond 64 bits is a `RangeError`.

**Test.** `passes.test.ts`.

**Cost, and what else was considered.** None.

## The other five

| Fault | Fix | What else was considered |
|---|---|---|
| `Retry-After` was ignored | That entry waits so long, up to an hour. A date counts from the answer's `Date` | Pausing the whole webhook would let one entry hold up the others |
| Posts had no `User-Agent` | `tess-bridge`, unless `headers` has one | |
| A quoted `Idempotency-Key` was another key | The quotes are dropped, unless a store knows the key with them | Always dropping them would repeat the orders that version 13 has stored |
| A map's key in quotes was read without them | In the bridge, a `String` key is its text | `tess` keeps its rule, that a word is JSON if it can be |
| JavaScript misread a large `u64` | A whole number beyond 2^53 - 1 is a string of digits, as RFC 7493 advises | A string for every `u64` would break each reader of times and counts |

**Tests.** `bridge::requests::`, `a_post_names_its_agent_and_is_not_repeated_before_retry_after`, and two tests of `u64::MAX`, which expected a number and now expect a string.

**Cost.** One field can be a number or a string. A caller that put quotes round a `String` key must drop them.

Posts keep their numbers after all: see [bug 1785](bug-1785-a-repeat-with-another-body.md).

## Posts, once more

This is still open, and `a_large_u64_in_a_post_is_exact_for_a_reader_of_doubles` is expected to fail. The post's text is exact, and the manual promises a number.

| Option, none built | Why not |
|---|---|
| Strings for entries whose id a new SDK has marked, so that no repeat changes its body | A webhook that reads a `u64` answers 400 to a string, which is a last word. Those who read it correctly today would lose entries |
| Hold such an entry back | It stops the same webhooks, for every random 64-bit id |
| The digits again, in a header | A webhook that can be changed to read that can as well parse the body exactly |

**Closed.** The post is exact, and its bytes stay. The fault was in the readers that we ship: the auction house's webhook used `express.json()`, and the manual only warned. Both now use the client's `parsePost`,
which quotes a whole number from 2^53 on before it parses, so it has the form of the bridge's other answers. `JSON.parse` can give a number's source only from Node 21 on, and we support 20. Gatehouse's amounts are far below 2^53.
`posts.test.ts` replaces the test that was expected to fail.

## Quotes in `tess`

**Found by** a tester, who showed that the rule which `tess` had kept also misdirects writes: `tess call bank set '"bob"' 0` emptied bob's row.

**Fix.** A word that is a JSON string keeps its quotes wherever the word itself fits the type: a string, an optional one, or the first member of a key. Hex, large numbers and variants may still be quoted.

**Test.** `a_word_in_quotes_keeps_them_wherever_it_fits_as_text`.

**Cost.** A script that put quotes round a string must drop them. An optional string cannot be the text `null` from a command line, since that is the only way to say none. A prefix that is a whole JSON array is still taken for one.
