# How `tess up` upgrades a network

**Current.**

## The problem

A local network is stopped by Ctrl-C, so its last calls are only in its logs. Since [bug 214](bugs/bug-214-local-networks-could-not-upgrade.md), the new `tess up` replayed those itself, certified the result and copied it to every node.
That was a second implementation of recovery, without the nodes' rules. Bugs 270, 501, 725 to 728, 739, 741 and 1055 all came from it.

## Options

| Option | For | Against |
|---|---|---|
| Add a guard for each find | needs no older program | every earlier guard had leaked, and each change to execution would need another |
| Replay only empty blocks | the same | they run timers |
| Replay, and compare with the old roots | exact | the logs do not hold them, and any migration changes them |
| **Run the older program to a `stop_at`** | no block runs under other rules, and the nodes mend, join and take over as anywhere | needs that program, and 15 s |

`tess up` now copies itself into `releases/`, where nodes look for staged releases anyway. A hard link would be free, but `cp` installs a release by overwriting the last.
The folders alone say what is left to do, so a killed upgrade simply sets a later stop. A node that misses the stop is set aside, as the manual says for an upgrade by hand.
Version 1 has no `stop_at`. It rests for a minute, and each folder is then restored from itself.

## Testing without the older programs

| Option | |
|---|---|
| Build them in CI | a checkout may have no history, and there are eight of them |
| Commit them | tens of megabytes each |
| **Record what each makes of its archive** | 100 to 170 KB each. A script stands in for the program, and leaves those folders. `TESS_OLD_RELEASES` runs the real ones instead |
| **Let this release play the older one** | real nodes, a real stop and the kept copy, with damage, a lost folder and a resharing |

We use the last two. So CI does not show that an older program still accepts the settings that the launcher writes. Versions 3, 5, 9, 10, 11, 12 and 13 did when they were recorded.

The tests of the deleted code went with it: those of its drafts, its marks, its count of calls and its guards. That took too many, and hid the loss of the copies to go back to ([bug 1243](bugs/bug-1243-tess-up-kept-no-copy.md)). Every archive is still held to the same rows, after the manual's step.
