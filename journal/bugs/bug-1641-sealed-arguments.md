# Bug 1641: `--upgrade` and orders refused a sealed field in the clear

**Who found it.** It was a lead from reading the code, which a test confirmed.

**How it showed.** `{"person": .., "value": ..}` worked for `tess call` and `deploy --init`, but not for `deploy --upgrade` or `govern propose deploy`. With a byte order mark before it, it worked nowhere.

**Cause.** Those commands did not seal their words. Sealing parsed a word before the code that drops the mark saw it.

**Fix.** The two functions that encode a deploy's arguments seal them. Sealing is random, so a command that is run again compares the opened arguments with those that were sent.
For that it notes the sealed bytes, and not a hash of the words, from which an erased person's data could be guessed.

**Test.** `an_upgrades_arguments_are_sealed_and_the_command_can_be_run_again`.

**Cost.** None.
