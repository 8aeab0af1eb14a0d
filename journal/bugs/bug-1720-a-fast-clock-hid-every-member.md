# Bug 1720: with a trusted time 3 s fast, `named` found no member

**Found by** the tester of the clients' fixes.

**How it showed.** On a healthy network with three gateways, every look-up in TypeScript ended as `Unanswered`.

**Cause.** The fix of [bug 843](bug-843-stale-proof-of-absence.md) took every proof that a trusted time marks as stale to be known old. Gateways never overrule that time.

**Fix.** Rule `fresh.names`. A member is refused only if another certificate shows the proof to be old, or the device's date too makes it over 10 s old. Using 2 s for the two clocks was considered,
but a server passes its own date as the trusted time, so the two are often one.

**Test.** "a trusted time that is fast does not alone hide a member".

**Cost.** If every gateway that answers replays it, a proof of up to 10 s ago can name a member, or an older one if a clock is slow. With both clocks over 10 s fast no member is found, and "there is none" still takes a fresh proof.
