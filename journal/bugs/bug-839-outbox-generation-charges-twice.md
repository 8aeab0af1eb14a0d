# Bug 839: naming an outbox's generation charged its open entries twice

**Found by.** The tester of moves and the bridge, on real processes.

**How it showed.** After an upgrade to `charges@2`, the bridge's settings were changed to match, and an open entry was posted under a second key.

**Cause.** The bridge found the map by either spelling, but hashed the one in its settings.

**Fix.** Posts and keys have the name without its generation, and any generation in the settings finds the map. That would itself change the keys of a bridge that has been running with a generation. So a bridge with a store from before version 14 refuses such a name, until `posted_as` says which keys to keep. See [the decision on identity](../moves-identity.md).

**Test.** `an_open_entry_keeps_its_key_through_two_moves_and_whatever_generation_the_settings_name` and `an_entry_that_version_13_posted_under_a_generation_keeps_that_key`.

**Cost.** Those bridges need one more line of settings at the upgrade.

**What remains.** Such a bridge that loses its store at the upgrade is not recognized, and its open entries get new keys.
