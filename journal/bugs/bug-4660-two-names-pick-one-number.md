# Bug 4660: two names can pick one number

**Open.** Found by an engineer, in looking for what [the fix of bug 4280](../numbers-after-a-restore.md) leaves.

**How it shows.** A number that comes from a name has 31 bits. On one chain the second name takes its next number. If a restore has lost the first, nothing shows that the number was used, so the first one's calls and reads reach the second.
With L lost and N new cells of one tenant on one subnet, L × N / 2^31 pairs are expected: one in 2,000 restores for 1,000 of each. Someone who chooses members' names, and knows a lost one, can search for its twin. Members have had this since version 17.

A bridge does not resend a kept call to the twin, since it compares names. It used to check open calls too, and no longer does.

| Option, none built | Why not |
|---|---|
| Count on from a random number after each restore | The chance falls to (L + N) / 2^31, but no lost member gets its number back, and so no paid order of one comes back |
| Longer numbers | A cell's id is 8 bytes in every call, key, module and stored value |
| 32 more bits of the name, in a call's salt | It covers only signed calls, from new clients that have read the name first |

**Test.** `two_names_that_pick_one_number_do_not_share_it_across_a_restore` is expected to fail.
