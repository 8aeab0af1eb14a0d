# Bug 4085: a conversion asked for room for rows that had been deleted

**How it showed.** A tester deleted nine tenths of a state whose node lacked the room to convert it. With 30 MiB left and 197 free, the node still asked for 455.

**The cause.** It went by the size of the last old checkpoint, less that of the new records. New rows made that too small, too.

**The fix.** It counts what is left, at its first step and before each refusal. An old branch's record has the size of its subtree, so the count walks the twigs and reads the highest old branches. Past 4,096 at one depth it takes an even sample.
Random descents would have been cheaper, but miss a tenant whose keys have a long prefix in common.

**The test** is `a_conversion_asks_for_no_room_for_rows_that_have_been_deleted`. A node without room pays for that walk every 1,000 blocks, on the cleaner's thread.
