# Bug 4066: a joined certificate chain lost its issuer without a word

**Found by** a tester.

**How it showed.** After `cat leaf.pem issuer.pem`, where the leaf lacked its last newline or the issuer had a byte order mark, a gateway replaced its good chain by the leaf alone. Other faults were reported as a key that does not fit.

**Cause.** The parser passes over what it cannot read, and an empty chain was accepted.

**Fix.** Both files are read as text like any other, so a mark at the start and UTF-16 are fine. The chain is refused unless every BEGIN and END of a certificate belongs to one that was read, and it has no NUL. The old chain then stays.

**Test.** `a_chain_is_read_whole_or_refused`.

**Cost.** Comments in Latin-1 are now refused.
