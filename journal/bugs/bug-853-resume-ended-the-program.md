# Bug 853: `resume()`, used as the README says, ended a Node.js program

**Found by** the tester of the clients.

**How it showed.** A program passed each resumed call to `Cell.resend` and caught its errors, and died of an unhandled `NoOutcome`.

**Cause.** `resume` returns a second promise for each call, to which nobody listened.

**Fix.** `resume` marks those promises as handled.

**Test.** `a stored call whose subnet cannot be learned ..., and nobody need listen` in `endings.test.ts`.

**Cost, and what else was considered.** Nothing.
