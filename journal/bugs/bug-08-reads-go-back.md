# Bug 8: reads went back across tabs, after `Accepted`, and between runs of `tess`

**How it showed.** One tab read height 38 and then 37. A user whose call was pending at height 10 then read height 9. `tess` printed
heights that its next run did not know of.

**Cause.** Each client noted heights only where someone had thought of it.
- The TypeScript client kept its height only in `localStorage`, where another tab's late write can lower it.
- Neither library noted the height of an `Accepted`. The driver's buyers did.
- `admit`, `suspend`, `resume`, `status`, `logs --follow`, a pending call and every command that failed saved no height.

**Fix.** Both libraries note the height of every verified outcome. The TypeScript client also keeps its highest numbers in memory, and writes
them back whenever it finds the store lower. In `tess` no command saves heights by itself: the session's output saves all that the run has
verified before it prints a result or an error, and the operator's client loads them too.

A tab that is closed just after another has lowered the store, before it has looked again, leaves the lower height behind. `localStorage` has no
lock that could prevent that.

**Tests.** `a_read_is_never_older_than_the_height_at_which_a_pending_call_was_accepted`, `every_command_saves_the_heights_that_it_shows`,
"a read does not go back when the store does", "a read is not older than the certified `Accepted` of the user's own call", and in Chromium
"a tab's reads never go back, though another tab shares its store".

**Cost.** `tess` syncs a small file and its folder for each result at a new height.

**Independent attack.** By reading only, and nothing was found. Each way to a verified outcome, read or update in both libraries notes its height before the user hears
of it, and `tess` prints results only through the output that saves.
