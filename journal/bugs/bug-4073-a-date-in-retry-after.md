# Bug 4073: a page ignored a date in `Retry-After`

**Found by** a tester.

**Cause.** The header was read only as a number.

**Fix.** A date counts from the answer's own `Date`, since the device's may be wrong.

**Test.** "`Retry-After` is obeyed as seconds and as a date, whatever the device's date is".
