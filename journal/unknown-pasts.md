# Pasts that a bridge cannot know

**The problem.** Bugs 814, 2005, 3073, 4015, 4023 and 4283 each paid twice, and each had been fixed for the folder that had seen the first payment. A new folder, an older copy or another store had no note, and took that for "nothing was paid". Six tests showed it. A sweep over three folders, two keys and four ways of losing an order failed in more places than those.

**The rule.** A missing note proves nothing. A bridge goes on unasked only where the chain shows that there is nothing to know. Otherwise it holds the outbox, or refuses new keys, until its owner decides.

| The chain shows | By | So |
|---|---|---|
| that a subnet has been restored | its forks, which rest on no clock | An outbox without a note is held. So is one with ids from the time, if its note is from before. A store that was closed meanwhile takes no new key for a cell that may make ids |
| that a cell is of version 17, or was imported | it has no time of creation | An outbox without a note is held, unless the folder shows that its keys were the same |
| that others have called a cell | their nonces | A new store takes no first key for it, unless those are the owners, or the cell is younger than the store |

A note is named by the outbox's keys, so the settings' spelling no longer matters. This replaced the store's list of cells that older releases had called, the files that marked a take-over, and the comparison of two cells under one setting.

Two small changes in the core let the chain show this. An order's cell now has the time 0, where it had none, and an imported cell has none, where it had the import's.

## What was rejected

| Option | Why not |
|---|---|
| Hold every outbox after every restore | It is simpler still, but a folder that saw the restore knows that its keys stand, and a sale would stop for nothing |
| Hold only cells that are younger than the restore | Forks have heights and cells have times, so it needs a new row. And an old cell may have had ids from the time |
| Forget a restore after some days | It would spare later tenants their one word, and leave the bug for whoever is late |
| Let each bridge mark its key, by a call to the tenant's manager | It would tell bridges from users, so that a cell with users needed no word. But no earlier release has left a mark, and that call waits after a restore |
| A setting with a hash of the doubt, as the owner's word | It would outlast the folder. But Gatehouse writes its bridge's settings itself, and deleting a file needs no restart |
| Keep a call only once a read shows that it made ids | A crash before the read loses it, and a later read may see a restored module |

## What we got wrong

- The first form held every moved tenant whose folder had no note. Folders of versions 15 and 16 have none, and the recorded data showed it. A store of the earlier network now counts.
- It also doubted a public cell again after a move or a change of key, though a store in the folder had served it. The older sweep caught that.
- It refused to sign during an outage while an open call was being checked, which turned 504 into 503. The call is now signed and stored, and waits.
- Gatehouse's manual moves an event without `DIR/client`, and that stopped its payments. `serve` now gives the word itself, if the cell has settled every charge in the provider's ledger.

## What it costs

Plain first use needs nothing: a network that was never restored, and a cell that only its owners have called. Otherwise there is one step, once.

- On a network that has ever been restored, each outbox that is new to a folder needs a file deleted, or `is_new`. A store that is new, or from an earlier release, needs `--forget-lost-keys` for a cell that makes ids or forwards calls.
- So does a first bridge of a cell that already has users, and a second bridge in another folder.
- After a restore, a bridge that was stopped needs `--lost-calls` even if it has lost no call.
- A bridge reads each subnet, and writes a row, every 30 s.

Keeping every call until it is checked costs CPU. These are µs for each call to the example `counter`, by `crates/tess/benches/bridge.sh` with 2,000 connections. The programs were of the dev profile, and ran in turn on a machine with a load of over 100, so their rates say little.

| | Before | After |
|---|---|---|
| Without a key | 165, 145, 168 | 179, 166, 181 |
| With one | 239, 216, 251 | 256, 250, 244 |

`keep_calls = false` spares all of that, and was not measured.

## What it does not see

- Data folders that go back by copy, together with the bridge's folder (bug 814).
- A restored subnet that is down when a folder first serves an outbox which its settings give by id. Bug 847's tests require that such an outbox is served.
- Which cell a call was for that version 18 left open, since that version did not store it.

[Bug 814's page](bugs/bug-814-move-forgets-idempotency-keys.md#copies-and-snapshots) says what has become of the first two, and [rule `restore.numbers`](numbers-after-a-restore.md) has ended the third.

## With the real programs

Version 16's bridge posted an entry of a cell of version 17 under one key, and 17 and 18 under another. After two upgrades, this release held the entry with version 16's folder and with a new one. With the folders of 17 and 18 it posted it under their key.

A bridge that ran through a restore took new keys at once, and again after a restart 45 s later. No test waits that long.
