# Bug 247: an argument that said one thing twice was signed

**How it showed.** `tess call till take '{"pence": 5, "seat": "14C", "pence": 500}'` paid 500, though a misspelt field was refused.

**Cause.** `serde_json::Value` keeps an object's last field of a name. Borsh does the like in the cell, for a map's keys and a set's members, which both clients take as lists. And `tess` encoded `"NaN"`, which Borsh refuses to
read, so the call used its nonce and failed.

**Fix.** `tess` walks the JSON once before it parses it, and refuses a repeated field at any depth. Both clients decode the bytes that they are about to sign by the method's line in `tess.named`, which tells sets and maps
from lists, and refuse a repeat there. Comparing the given values would have missed `7` beside `"7"`, hex in two cases, and a set that is a key twice in two orders. NaN, a trailing comma, an unknown field and a large number
without quotes are refused with their cause. A parameter that is a string still takes any text.

`tess govern propose deploy` at first encoded its arguments without the check of sets and maps. It now shares the code of `tess deploy`.

**Rejected.** Borsh's `de_strict_order` would refuse repeats in the cell, but only after signing, and it refuses unsorted input too.

**Limit.** A module without `tess.named` describes its sets and maps as lists, so no client can tell. In TypeScript an object cannot have a field twice.

**Tests.** `values::tests` in `tess`, and "a repeated key or member, or NaN, is refused before the call is signed".
