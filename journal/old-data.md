# Opening what older releases wrote

**Current.**

## The problem

Stored data must open in every later release, but no test had opened a checkpoint of an older build. Tests cut new rows short, or
renamed a folder's mark. Those show that a decoder takes what its author *believes* the old one wrote. The first run against real
folders found that versions 1 and 2 had been unreadable since version 3 ([bug 213](bugs/bug-213-states-of-the-first-versions.md)).

## What is kept

`testing/old-data/record.sh COMMIT` builds that commit and has it write two archives. One is a network of two subnets of four, stopped by
`stop_at`, with a backup of each subnet. The other is what `tess up` leaves at a Ctrl-C ([bug 214](bugs/bug-214-local-networks-could-not-upgrade.md)).
Each holds every row that the old nodes served at the end, and a list of what the work under way must still record.

| Option | Cost | |
|---|---|---|
| Build the old commits in CI | about 2 minutes each, and their compiler and dependencies for ever | no |
| Commit rows, and load them into a new state | a few KB, but it skips checkpoints, logs, marks and proofs against liars | no |
| Commit whole folders | 1.4 MB for versions 1, 3, 5 and 9. Their tests take under 10 s | **chosen** |

Version 9's network has rows in every table but two. The list of warm nodes needs a tenant of over 64 MiB, and the rest of a long row needs
a row of over 1 MiB. Versions 3 and 5 have rows in all of their tables. Version 1 cannot stop, so it lacks the two tables of unanswered draws.
Versions 2, 4, 6, 7 and 8 are not recorded.

Keeping work in the queues took some tricks:

- Only a timer can act in the very block of the stop. So timers ask for the draw, and start the floods that outlast the block's gas.
- Our first plan was a call that waits for room towards a subnet that is cut off. But block time jumps at the upgrade, so that subnet would
  count as in trouble, and the call would fail. It now waits for room towards its own subnet, which chains to the other one have used up.
- One flood, 700 ms before the stop, left no overtaken message: by then the cell's cost was known, and only one visitor was let into its inbox.
  A second cell is flooded 300 ms before.
- A quota of 200 bytes does not start a trickle of new keys, because a full tenant takes none. It needs some 200 guests' nonces and a small module.
- At a stop, version 5 offers backups a state from seconds before: height 60 in a chain that ended at 109. The recorder restarts the nodes first.

## Where the migration runs

| Option | |
|---|---|
| Each decoder reads every old layout | This was the way up to version 9. It works only for fields added at the end, and nothing noticed when one was put in the middle. |
| In the new version's first block | The replica reads rows before that block, so it would need the old decoders too. A failure would come after the old log was deleted. |
| Rewrite the checkpoint | Its root would no longer be the certified one, so no peer or backup could check it. |
| **On the working copy, whenever a state is loaded** | The next block commits it. The certified state stays whole, so a crash needs no repair, and a failure comes before the log is deleted. |

The price is that all of a migration's writes wait in memory for that block. A step that rewrites every row of a large state would need more than this.

## Networks that have changed

Version 11 has four archives. The two new kinds hold three governors, a tenant with two owners, a replaced member, an added subnet, a family, an import of one part, and a conversion that a suspension caught half way.
`changed` ends at a `stop_at`, with a resharing that is not yet activated. `handed` ends by a handover: a script stands in for the next release, passes the nodes' check, and leaves their folders alone.
Only that next version can open such a folder, so each release needs the `handed` archive of the one before.

A newcomer's address is certified, so these networks cannot move to another loopback address, and their tests take turns. Together the four lack rows only in these tables: deletions under way, sweeps, shortages, purges,
former modules and methods, last forwards, waiting calls, warm nodes, the rests of long rows, and an epoch that is activated but not entered. All opened at the first try.

Recording version 14 first failed with "no conversion". In that version a suspension fails a conversion instead of pausing it, and nothing else can hold one half way. So its archives have the signed upgrade unsent, and the test runs all of it.
No archive of version 14 has a conversion under way.

## Exports and bridges

Until version 17, the only export that an older release had really written was version 13's, and every older store of a bridge was made by a test. `moved-N` now has both, for versions 15 to 17, at 13 KB each.
Its bridge was killed with two orders paid and one open. The test imports the tenant, repeats each request, and expects the first answer, and the open entry under its first key. All three opened at the first try.
A store ages by the seconds for which it has been open, so these archives do not expire.

Version 17 was recorded while it was still the present version. `handed-17` waits for the next, which alone can open it.
