# Bug 4038: a conversion under load filled a disk that had the room that it asked for

**How it showed.** A tester upgraded a subnet from version 16, with 303 MiB of rows that a tenant kept rewriting, and 487 MiB free. Within a minute most nodes stopped with a full disk.

**The cause.** The conversion asked for 125%, but the cleaner let the new segments grow to 180%, whatever was free. That garbage then failed the conversion's own check, and it paused, which removed the only way to free the old files.
Nothing else in the store ever asked how much was free. So garbage could fill any disk of under about twice the state.

**The fix** is rule `disk.space`, for every store. Each write and each step of cleaning reads the free space. Garbage may take half of the room that live data leaves, and execution waits while the cleaner has work and three quarters are gone.
A conversion counts garbage as room, so its check cannot fail because of its own progress. Its steps go before the cleaner's, which on a tight disk never rests.

| Option | Why not |
|---|---|
| Ask for 180% | Networks that have begun with 125% would stay half converted, and one that does not convert grows the same garbage beside its old files |
| Never pause | A disk that cannot hold the live data twice would fill for certain |
| Free the old segments one by one | Their leaves lie in no order of keys, so it takes a pass for each |
| Lower `flow.rate` when space is short | Its lowest rate still writes megabytes a second, and it does not hold timers or chains |

**The tests** are in `tight_disks`. The tester's script converts all four nodes.

**The cost.** While the cleaner keeps up, a disk with over 2.1 times the state sees no change but one `statvfs` for each part of a checkpoint and each step of cleaning. On a tighter one a freed byte can cost nine copied ones, and the node may be as slow as its cleaner.

**What is left.** Live data can still fill a disk, and the fix held only for rows of 1 kB. The log and the garbage of large writes were [bug 4460](bug-4460-large-writes-fill-a-disk.md).
