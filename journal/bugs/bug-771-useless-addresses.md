# Bug 771: the ceremony signed a roster whose addresses nobody could use

**Found by** the tester of files, with API addresses such as `127.0.0.1`, `http://127.0.0.1:7001` and `127.0.0.1:71010`.

**Cause.** An address was any text, and the ceremony dials only the peer addresses.

**Fix.** `tess keygen`, both ceremonies and `tess govern propose members` check an entry's addresses with one function. It looks no name up, since DNS may be set up later.
Replicas do not check, because a network that has signed such an address must still open and reshare.

**Test.** `an_address_that_nobody_could_dial_enters_no_roster`. **Cost.** `0.0.0.0` is refused too, though it works on one machine.
