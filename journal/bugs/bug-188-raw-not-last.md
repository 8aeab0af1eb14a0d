# Bug 188: `Raw` anywhere but last changed values in silence

**How it showed.** A tester of the clients found it, on real processes with no fault. `pair(a: Raw, b: Raw)` ran with all five bytes in `a`. A stored `Vec<Raw>` of `aabb` and `ccddee` became `aabbccddee` and nothing.

**Cause.** `Raw` takes all the bytes that are left. Only its own documentation said that it must come last, and nothing checked.

**Fix.** The compiler checks the types of every handler, `Value` and `Map`, with or without `#[stored]`. A `Raw` that is in a collection, or that anything follows, stops the build.
For modules that are deployed already, `tess` and the TypeScript client refuse to encode or decode such a type. `tess` then shows the bytes.

**Tests.** `raw_bytes_anywhere_but_last_do_not_build`, `no_call_is_sent_whose_raw_bytes_would_take_the_next_argument` and "raw bytes that are not last are neither encoded nor decoded" were seen to fail without the fix.
The tester's cell no longer builds, and `tess call` sends nothing to `pair` of the old module.

**Cost.** Such a cell must change to `Vec<u8>`. Until then those methods need `--hex`.

**Limits.** `encode` and `Call::new` take any Borsh, so they still join what they are given. A module that is deployed already goes on misreading its own `Vec<Raw>`.

**Independent attack.** It held on a module of version 8. The check in the build was only read.
