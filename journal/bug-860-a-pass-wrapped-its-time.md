# Bug 860: `passIssuer` wrapped a time that did not fit

**Found by** the tester of the clients, as one of six small things. Only this one is fixed.

**How it showed.** A pass that ended at 2^64 µs was issued, and its calls got `BadPass`.

**Cause.** The time was cut to 64 bits without a check.

**Fix.** A time before 1970 or beyond 64 bits is a `RangeError`.

**Test.** `passes.test.ts`.

**Cost, and what else was considered.** None. Five things remain, and were not tried: the bridge ignores `Retry-After`, sends no `User-Agent`, and takes a quoted `Idempotency-Key` for another key; a `u64` is a bare JSON number; and a key in quotes is read without them.
