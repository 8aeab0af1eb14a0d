# Bug 4083: a stopping gateway dropped requests for the time

**How it showed.** A tester sent SIGTERM while a request for the time was under way. The socket was closed with no answer.

**The cause.** A session without permits counted as idle, and such requests take none, so that they cannot crowd out calls.

**The fix.** A session counts them. **The test** is `a_stopping_gateway_answers_a_request_for_the_time`. It costs a call nothing.
