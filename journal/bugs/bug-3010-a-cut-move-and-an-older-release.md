# Bug 3010: an older release destroyed files that were being set aside

**How it showed.** A tester cut [the move into `set-aside.new`](bug-235-another-chain-adopted.md#the-third-fix) by hand after each file, and started version 15's `tess` with version 16 staged, as the manual allows.
After the cut at the manifest, the folder that was set aside had lost its state: `state-segment-00000000` differed. That folder is kept because it may be the last copy of saved calls.

**Cause.** The files moved in the order of their names, so `protocol-16` left before the state did. Without that mark the old release no longer handed over, and ran on what was left.
What it wrote there was later moved over the draft's files of the same names. A node that sets its files aside has missed an upgrade, so an old `tess` is the likely one to be installed.
The window is short for a kill, but lasts if a rename fails. By reading, `tess restore` had the same fault: it took a folder whose files had all moved for empty, and the next start moved the backup over them.

| Option | Verdict |
|---|---|
| Move the version's mark last | It leaves the restore, and an old release on the empty folder |
| Link all files into the draft, and then remove them | Whatever ran on the rest would write through the links |
| Refuse to replace a file in the draft | Files of other names would still mix, and the old release clears away what it cannot use |
| **Copy the version's mark, and leave a file `setting-aside` until the draft has its name** | Chosen. Older releases hand over or refuse by the first, and `tess restore` refuses any file that it does not know |

**Test.** `a_move_that_is_cut_leaves_nothing_for_another_program_to_use_and_is_finished_whole` makes the real move fail at each file. It replaces a test that made the cuts by hand, and so could not see their order.
