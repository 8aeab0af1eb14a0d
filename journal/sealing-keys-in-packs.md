# Sealing keys in packs

**Current.** It changes where keys are stored, and keeps [their states](states-of-a-sealing-key.md).

## The problem

A new person's key was two files and two syncs. A join to [the waiting room](waiting-room.md) makes one, and the keyring took 840 of the bridge's 1,280 µs for a join. Two million buyers needed four million files and 16 GB.

## The options

| Option | Why, or why not |
|---|---|
| One log, or a database | This was the plan. But the manual promises that a backup can always be copied over the folder, and an older copy of a log would cut off every later key. Several processes also share the folder without a lock. Not built |
| Derive each key from one secret | Nothing could be erased |
| Make keys ahead, in bulk | The record of whose a key is must be synced too, or `destroy` misses it. So it saves no sync |
| **One file for all the keys that wait for the same sync** | A file never grows, and its name is random, so folders still merge by copying. A key's id gives its file and its offset |

A lone key is a pack of one, whose name is its id, so all the tests of missing, damaged and restored keys pass unchanged. Earlier keys stay in their files, and are still found by their old entries in the index.

An erasure writes its marker, and then zeros over the key's 512 bytes. Writing the pack again without the key would need a lock, or two erasures could bring each other's keys back.
The index is now 4,096 files that are appended to. A backup that is copied over it loses the later entries. Those persons then get a second key for new values, and `destroy` finds both, since it reads every pack.

## What it gained

By itself, in the drill `crowd` with 20,000 pages on a shared machine, the bridge's CPU for a join fell from 2,900 to 1,030 µs. **The rate did not rise,** and stayed near 1,300 a second. [The waiting room](waiting-room.md#joins) has what held it there.
A key takes 544 bytes in place of 8 KiB, once a pack has eight.

## What is left

`destroy` and `list` read every key, which is 1 GB for two million.
