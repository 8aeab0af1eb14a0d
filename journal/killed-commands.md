# Killing each command at each step

A command that exits with 0 must have done its job, and one that was killed must be finished by running it again. Until now each command's test killed it at one chosen moment, or at a few random ones, and `tess backup` was never killed at all: a test wrote the files that we believed a kill would leave.

`crates/tess/tests/tess/killed_commands.rs` preloads a library that counts the command's steps and kills it at the nth, for n = 1, 2, … until the command ends by itself. A step is the moment before a file's write, sync, truncation, rename or removal, the middle of a write, or the moment after a call has been sent.

| Option | Why not |
|---|---|
| `strace`'s injection | It needs that program and the right to trace, and cannot tear a write |
| Failpoints in the product | They cover only the places that someone has thought of |
| A simulated disk | The commands' own files and folders are real ones |
| Every message as a step | Built first. An admission had 80 steps in place of 18, and a kill after a read leaves what the kill before it left |

| Command | Steps | What must hold after the kill, besides that a second run succeeds |
|---|---|---|
| `backup`, first | 47 | It does not verify, or has the saved call |
| `backup`, refresh, killed twice | 47 | It verifies, and is no older than before |
| `backup`, refresh of a damaged manifest or segment | 53; 33 | It never passes for an earlier backup |
| `backup`, refresh of 38 MB | every third of 132 | It verifies, and is no older than before |
| `verify` | 31 | The backup's bytes are unchanged |
| `restore` | 30 | After the second run the node starts, and has the counter |
| `export` | 25 | The file is absent or whole |
| `import` | 27 | After the second run the digest is the same, and members answer |
| `admit` | 18 | After the second run both subnets take a deploy |
| `family` | 15 | After the second run both copies have the same lists |
| `deploy --all` | 24 | After the second run all cells, and a new member, have the module |

It found no bug. The counts vary a little from run to run. They were taken before writes of 64 KiB or more ceased to be steps, but for that of 38 MB.

**A first version was too weak.** With only small states, version 17's program passed the first backup and the refresh, though it has [bug 4061](bugs/bug-4061-an-interrupted-refresh-spoilt-later-ones.md). That needs a download which saves its progress. Version 17 fails the refresh of 38 MB, which was added for that reason.

**What it does not show.** No upgrade copies a map, and only one backup is large. A kill is no power cut, so a missing sync goes unnoticed. A call that shares its frame with an earlier read is not a step. Two runs at once have tests of their own only for some commands.
