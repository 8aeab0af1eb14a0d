# Bug 884: a deploy from an older copy of `.tess` left cards charged without tickets

**Found by** the tester of the box office. The copy predated the event. Deploying from it made a new office key, so the running server went on charging cards but could report none.

**Cause.** The guard asked only whether the folder of secrets existed.

**Fix.** `deploy` refuses unless the folder has the key that the cell names as its office. `--replace-keys` is the way on after a loss, in place of creating an empty folder.

**Test.** "terms that clash with the sale are refused with their line, and nothing changes" now also removes just the event's key.

**Cost.** None.
