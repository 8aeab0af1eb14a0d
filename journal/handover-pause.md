# Where a handover's time went

**Current.**

## The problem

Replacing four running members added 787 to 1,234 ms to the longest call, where 500 are allowed, and a change of release came within 140 ms of its 2,500. We ran `drill changes` with each block logged, and followed the slowest calls
through the record. On a machine that was short of CPU, the pace had stretched from 50 ms to about 130, and the 660 ms between two finalizations went like this:

| Step | ms |
|---|---|
| Execute the last block, compare its header, sync, and certify | 110 |
| Sync the change, exchange reports, and make a block | 125 |
| Two rounds that a new signer may not finalize, each at the pace | 255 |
| The third round | 170 |

Calls between subnets lost some 300 ms more before the stream moved again, and calls at a leaver waited until it was killed ([bug 550](bugs/bug-550-a-leaver-kept-its-callers.md)).

## Replacing members

These are the longest waits in the simulator, as means of six seeds: 13 nodes, a pace of 130 ms, and four members replaced whose newcomers stay down. Without a handover they are 327 and 593 ms.

| Change | One subnet | A call to another subnet and back |
|---|---|---|
| None | 606 | 1,090 |
| Streams stop serving the old epoch before others hear of the new | not run | 1,090 |
| That, and the first three rounds ignore the pace | 460 | not run |
| That, and newcomers are silent in the first round | 550 | not run |
| **All three** | **403** | **753** |

The first change gained nothing there. By reading, it closes a race that needs a slow key store: a receiver drops an old epoch's answer, and the sender's next lies past a gap. We did not measure it alone on real processes.

| `members`, one run each | Load average | Usual longest call | Added, ms: renewal; four dead; four, four and one running | Longest wait |
|---|---|---|---|---|
| 2aa230a9 | about 100 | 830 to 1,952 | 324; -823; **1,206**, 424, **720** | **3,158** |
| All three, and bug 550's fix | about 100 | 822 to 929 | 353; 227; 310, 326, 303 | 1,282 |
| 70edced6 | 68 to 105 | 836 to 917 | 261; 377; 397, 225, 202 | 1,294 |

The first run was shorter of CPU, as its usual calls show, so these rows overstate the gain.

## A change of release

| `release`, one run each | Load average | Longest wait, ms: hold, buy, give |
|---|---|---|
| With the changes above, which a restart did not use | 95 | 1,910, 2,458, **2,972** |
| The new release also ignores the pace, and the old one takes calls until it switches (70edced6) | 75 | 1,126, 1,721, 2,150 |
| The same | quiet | 1,024, 1,534, 1,770 |

We did not separate those two changes. In the second run a subnet paused for 570 to 800 ms: about 100 until its checkpoint was written, 150 to 200 to start the program, and the rest to link and for three rounds.
The slowest calls are gifts whose first message was in one of the old epoch's last blocks, and which then have four crossings left.

## Seeds

`cargo xtask sim --handovers`, from seeds 4700480 and 4800000, passed 1,373 seeds before these changes, 1,190 at 2feaf33c and 470 at c1127a7a. None failed. From 4900000, at b7efe600, 1,152 more passed and [one failed](bugs/bug-502-a-parent-from-the-checkpoint.md). No seed changes the release or adds a subnet.

## Not built

| Option | Would gain, by estimate | Why not |
|---|---|---|
| Let the last block's certificate stand in for an endorsement, so that its messages cross during the pause | 280 ms at a change of release | It is a second way to believe a slice. It is the next thing to try |
| Believe the old epoch's slices for one more second | the same | Retired keys would no longer be refused at once |
| Skip the reports and the two rounds in a node that was repaired in the old epoch | 100 to 150 ms | It changes the signer and its model |
| Pass the listening sockets to the new release | up to a redial, 400 ms | Every later release would have to keep that convention |

**A wrong guess.** The verifier passes over a slice of an unknown epoch, so we thought that a liar could have a forged one marked valid before a handover, and use it afterwards. But a batch of slices reaches the verifier only once its epoch
is the known one, or f + 1 nodes have voted for it.
