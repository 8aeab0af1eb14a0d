# Bug 1281: a missing sealing key was made again under its id

**Found** by the tester of the fixes to moves and the bridge. A person whose key was missing sealed another value. Her waiting entry was posted as erased, and restoring the old key overwrote the new one.

**Cause.** The id was derived from the salt and the person, so two copies of a keyring could give one id to two secrets.

**Fix.** Ids are random. The folder `index` leads from a person to an id. An entry there is checked against the key's file, and one that leads nowhere is passed over, so losing it only costs a second key.

| Option | Why, or why not |
|---|---|
| Hold back an entry that a present key cannot open | The two keys still have one file name |
| Derive the secret too | The salt would then undo every erasure |
| An id that is half derived and half random, found by listing the folder | Each sealed field would cost time in proportion to all persons, in the middle of an on-sale |
| Derive ids from the folder's inode too | Misses snapshots, and a file that is lost in place |
| **Random ids, and an index** | Chosen. `destroy` still reads every key, so a sound key's erasure does not rest on the index |

**Test.** `keyring::tests::a_key_that_is_made_while_another_is_missing_does_not_take_its_place`. The script of bug 1021 takes whatever is not `salt` for the key's file, so it needed a replacement that picks the file by its form.

**Cost.** A small file for each key, which is not synced. It was not measured. Older keys open as before.
