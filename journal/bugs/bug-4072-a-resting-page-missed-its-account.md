# Bug 4072: in a crowd, a page never learned of an account that it was given

**Found by** a tester.

**Cause.** A page without an account rests in a crowd, and a touch did not wake it.

**Fix.** A touch makes it look again, at most every 20 s. The first fix dropped a touch that came sooner, so one tap was not enough. That look is now put off instead. A resting page with an account has a button for that, since a million waiting buyers who tap must not each connect.

**Tests.** "a page without an account in a crowd looks again when it is touched", and the next.

**Cost.** One short connection in 20 s for a buyer who is filling in the form.
