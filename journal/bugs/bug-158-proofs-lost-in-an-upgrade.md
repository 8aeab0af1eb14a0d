# Bug 158: an upgrade dropped every proof of a lie

**How it showed.** A tester of the operator's tools found it. After a real upgrade from version 7 the files `liar-N` were still there, but no node and no `tess status` named the liar, and its alert ended.

**Cause.** A vote's signature covers the protocol version, and a proof was checked under the one that was running.

**Fix.** A proof is checked under the version that its blocks name. Both must name the same, since an honest maker may sign a height once in each. Votes still count only under the present version.

**Test.** `a_proof_outlasts_an_upgrade_but_one_block_of_each_version_is_none` fails without the fix.

**Cost.** None. A version that changes the encoding of a block will have to keep reading the old one in these files.

**Independent attack.** In a second tester's rerun of a real upgrade from version 7, all four nodes kept the proof, and `tess status` named the liar.
