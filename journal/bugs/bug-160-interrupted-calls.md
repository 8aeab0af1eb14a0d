# Bug 160: after Ctrl-C, the verdict of a `tess call` could never be had

**How it showed.** A tester of the clients found it. `tess call` was stopped by SIGINT or SIGTERM while its callee's subnet had no quorum. It said nothing and kept nothing, and the call ran later. Its user could only sign it anew.

**Cause.** The call's bytes were saved only when its wait timed out.

**Fix.** They are synced to disk before the call is sent, and deleted once its verdict has been shown. Either signal ends the wait as *unknown*, with the name for `tess resend`. After any other death the name is that of the file in `client/NETWORK/calls`.

**Test.** `a_call_whose_wait_is_interrupted_can_be_sent_again` fails without the fix.

**Cost.** Two syncs for each `tess call`. An interrupted one exits with 4, and not by its signal.

**Independent attack.** A second tester signalled 80 calls at random moments. Of those 67 ran, and all 67 verdicts were shown or recovered.
