# Bug 1221: an old lock was pinned to another crate's module

**Who found it.** The tester of the change that brought [kept modules](../kept-modules.md), on real processes. That change caused it.

**How it showed.** Two crates differed in one constant. A cell of one got the other's conversion, so 5 pounds became 5,000 pence.

**Cause.** `tess` pinned any deployed module with the same items, methods and conversion text.

**Fix.** It pins only the very module that it has just built. Otherwise the line is `unknown`, and a cell that needs the conversion is refused, with a line for each module that could be meant. Creating a cell runs no conversion, so a look-alike no longer stops that.

**Tests.** `neither_a_lost_lock_nor_one_of_version_13_pins_an_edited_conversion` demanded the guess, and now demands the refusal and an unchanged lock.

**Cost.** With a lock of version 13 and a cell that lags, the author edits a line once.
