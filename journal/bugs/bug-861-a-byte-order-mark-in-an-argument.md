# Bug 861: an argument that began with a byte order mark was refused without its cause

**Found by** the tester of files as people save them.

**How it showed.** `tess call till take "$(cat price.json)"` said only that the argument did not fit.

**Cause.** The mark made the word bad JSON, so it was tried as text.

**Fix.** A word that does not fit as text is read without its mark. Text keeps it.

**Test.** `values::tests::a_byte_order_mark_is_skipped_unless_the_argument_is_text`.

**Cost, and what else was considered.** None. Removing the mark from every word would change users' text.
