# Bug 4073: a page ignored a date in `Retry-After`

**Found by** a tester.

**Cause.** The header was read only as a number, and the polls of `/api/event` did not read it at all.

**Fix.** A date counts from the answer's own `Date`, since the device's may be wrong. While a pause lasts, a resting page asks the network for the event, as it does whenever the servers fail.

**Tests.** "`Retry-After` is obeyed as seconds and as a date, whatever the device's date is", and "the event's proof is not asked for while `Retry-After` lasts".
