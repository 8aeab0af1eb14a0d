# Bug 207: the TypeScript client forgot a call before it had told the application

**How it showed.** A tester of the clients found it, on real nodes. After an upgrade had added a variant to a reply, `Cell.call` had to fetch the module to decode its outcome. The links went dark, and the program was killed.
Its next run's `resume()` gave no call, though the payment had run and nobody had heard of it.

**Cause.** A call left the store at its verdict. Since the fix of [bug 144](bug-144-decoded-by-another-module.md), decoding can need the network after that.

**Fix.** The call stays in the store until its decoding has ended, in either way.

**Test.** "a call stays in the store while its outcome is being decoded".

**Independent attack.** It held for `Cell.call`, but a call from `resume` was still forgotten before `decodeOutcome` had ended. `Cell.resend` now does both steps, the storefront uses it, and the test covers it.
A program that takes the raw outcome and decodes it later has been told, and must keep it itself.

**Cost.** `Client.call` and `resend` have the option `beforeForgetting`, and `Cell` has one more method.
