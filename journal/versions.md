# Versions, and stopping for an upgrade

**Partly replaced:** a halt time as the only way to upgrade is now [the handover](handover.md).

## The problem

A reviewer rolled four nodes from one commit to another that had changed the beacon. The subnet halted, and no log had a
warning. The links' version had been set once and never raised, because nothing made anyone raise it. The advised way out,
to stop everything, was not safe either: each node would replay up to 30 s of saved calls from its own checkpoint, under the
new rules. And a log record that did not decode was dropped in silence, though it might be a vote.

## One number

We considered three: for links, for the log and for execution. They would let a release that changes only the log be rolled
out. But each change must then be sorted into the right one by hand, which is the mistake that we were fixing. So there is
one `PROTOCOL_VERSION`. The formats of the log's frames and of checkpoints keep their own numbers, as they belong to crates
that know nothing of the protocol.

## Making someone raise it

- *A digest of a simulated run* changes with every timer that is tuned, and would force an upgrade for nothing.
- *Values written by hand* for each message go stale, and say nothing of a kind that has been added.
- **A recording.** The simulator records a few seconds of a subnet with real signatures, in which cells use every host function
  and end in every way. Four tests hold the code to it. A sample of each kind of message, and of log record, must decode to the
  same text, and no kind may come or go. Node 0's log must replay to the same roots. A node that only listens to the messages must
  rank, finalize and certify alike, which would have caught the beacon's change.

The recorder never makes a second recording for a version that `versions.txt` lists ([bug 38](bugs/bug-38-one-version-one-format.md)), so the only way on is `cargo xtask raise-version`.

It does not see a change to when a node votes, to what it refuses to vote for, or to execution that the story does not reach.
Those still need the author to raise the version. It also raises a false alarm when a message's field is renamed.

## Where to stop

These were reasoned about, and only the last was built.

- *A checkpoint on SIGTERM.* Each node would save a different height, and its log would still hold finalized blocks above
  that, some of them certified by others. It would shorten a restart, but it makes no upgrade safe, so we left it out.
- *Drain, then stop.* Empty blocks release timers and prune outcomes, so they too can execute differently, and their roots
  have been certified. The new release would also have to read the old log.
- *A halt height*, as in the Cosmos SDK. Rounds have no fixed pace and each subnet has its own heights, so an operator could
  not name one.
- **A halt time.** The first block of that time is the last to be executed. It is also the last to be
  finalized, since [bug 26](bugs/bug-26-upgrade-stop.md) was fixed. The new release discards the log unread, so its format may change
  freely.

Versions up to 6 finalized blocks above it. Discarding those is safe because a client learns of a call only by a certificate, and n - f nodes signed no later
header. Two things could break that, and both are refused. A stop in the past could make nodes halt below heights that they
had already signed, so a stop counts only if the folder recorded it at least 10 s ahead. Old votes for the discarded heights
could be replayed, or passed off as proof of equivocation, so the version is in every vote's signed message.

## Old rows

An upgrade keeps the checkpoint, so a release must read the rows that the last one wrote. Version 4 added fields to two kinds of row, and as
first written it would have stopped at the first old one, after discarding the log. The test of upgrades did not notice, because it makes a
folder look older by renaming its mark. A field that is added now goes at the end of its row, and reads as its default if it is absent.

## What version 8 changed

| Part | Change | Bugs |
|---|---|---|
| voting | A block that comes late needs notice of its calls (rules N9 and A9) | [23](bugs/bug-23-long-timers.md) |
| | Blocks that become final while a node is starting do not raise its W (S6) | [173](bugs/bug-173-repair-waits-for-new-blocks.md) |
| messages | `Slowed` is new (H9) | [92](bugs/bug-92-long-replays.md) |
| | `FetchCertificate` is sent while executing too, and is answered with the newest certificate at or below its height (H1). A node that is far past its last certificate says `Stalled`, and votes only for empty blocks (H10) | [134](bugs/bug-134-no-certificates.md) |
| | A stalled node's `Snapshots` has its newest certified state too, so it holds up to six offers (J12) | [149](bugs/bug-149-behind-a-busy-subnet.md) |
| what a block does | A skip block changes only the row of the last block (H8) | [24](bugs/bug-24-hoarded-batches.md) |
| | A pace is bounded, and counts old forwards against the cells that began them (Q10) | [42](bugs/bug-42-stuck-chains.md), [108](bugs/bug-108-cheap-calls-widen-a-pace.md), [109](bugs/bug-109-cells-take-turns-at-a-flood.md) |
| | Cells take turns at a renewal, and renewals of an overdraft grow rarer (Q9) | [70](bugs/bug-70-chains-held-by-a-suspension.md), [78](bugs/bug-78-endless-chains-store-for-ever.md) |
| | A subnet that an overdraft waits for is probed (Q6) | [106](bugs/bug-106-buys-failed-in-a-long-outage.md) |
| | Work that was held or has waited gets a turn among the backlogs, and is offered it until it has had it (G2). A pace's one call of each block is its oldest at any cell, and a cell's turns for calls that have waited follow the messages that it has taken (Q10) | [110](bugs/bug-110-held-work-starved.md) |
| | Messages in another tenant's chains are no part of a cell's own load, or of what its own messages are expected to cost (U2, U7, U8, G5) | [114](bugs/bug-114-anothers-answers-close-a-cell.md) |
| | A manager obeys only the present owner, tenant 0 keeps its owner, and cells' requests to a manager queue aside (I5) | [135](bugs/bug-135-former-owners-calls.md), [137](bugs/bug-137-randomness-before-the-owner.md), [139](bugs/bug-139-operator-given-away.md) |
| rows | Table 26 is new. The ledger, a tenant's usage, a cell's row and a call that waits have new fields at their ends | 42, 70, 78, 109, 110, 114 |
| | Table 33 is new. It holds the rest of any row that is longer than 1 MiB | [111](bugs/bug-111-rows-too-large-to-store.md) |
| | Table 34 is new. It lists the places of a block's outcomes, if they are large | [170](bugs/bug-170-replies-read-at-start.md) |
| the client API | `CallFor` is a new request. Gateways send it unless they know that the tenant has 8 GiB of storage or more, so they are upgraded after the nodes | [48](bugs/bug-48-outcome-allowance.md) |

Streams are as they were. A checkpoint's records are too, but in another order ([bug 79](bugs/bug-79-one-message-waits-for-the-disk.md)), and old checkpoints are read as they are.

## What version 9 changed

| Part | Change | Bugs |
|---|---|---|
| calls | A call may name the type of its arguments, behind a mark that was no valid method's length. Gateways must be upgraded before clients send such calls | [144](bugs/bug-144-decoded-by-another-module.md) |
| what a block does | Such a call fails without running if its method takes another type, and its reply or refusal starts with the digest of its own type (I7) | 144 |
| rows and streams | A receipt says in the top bit of its number whether its call is typed. That bit was 0, and other subnets only carry it | 144 |
| voting | A stream keeps rounds busy for 16 blocks after its last slice, and a maker that lets such a turn pass has failed (L8, M1, B4). No message changes | [174](bugs/bug-174-runs-of-lying-makers.md) |
| what a block does | A cell's own messages may overtake those of other tenants' chains (I8) | [114](bugs/bug-114-anothers-answers-close-a-cell.md) |
| rows | Table 18 is new, and a cell's row has a new field at its end | 114 |
| what a block does | A cell's own messages do not lower what other tenants' are expected to cost (I5) | [192](bugs/bug-192-cheap-calls-dilute-an-estimate.md) |
| what a block does | A manager has the methods `upgrade_from` and `barrier`, which `tess deploy` and `tess admit` need | [184](bugs/bug-184-accepted-but-not-run.md) |
| rows | Table 19 is new. It has the modules that each cell has left | [187](bugs/bug-187-leftover-upgrade-handlers.md) |
| voting | A node that could not read part of its disk starts with one more report, and gives none until it serves (S11). No format changes, nor any vote while disks can be read | [201](bugs/bug-201-bad-sector-at-a-start.md) |
| voting | A reading of a wrong clock lapses once its node is absent, and a heartbeat of unknown age, or that waited out a silence, gives none (T2). No message changes, nor any vote while clocks agree | [190](bugs/bug-190-clocks-of-absent-nodes.md) |
