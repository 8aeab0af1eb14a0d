# A sealing key is erased, missing or damaged

**Partly replaced:** a file for each key is now [packs](sealing-keys-in-packs.md), and the guess about version 13's absent keys is [gone](bugs/bug-836-late-keyring.md#keys-of-version-13).

A provider declines a charge whose card is still sealed, and that is for good. The keyring gave that one answer in three cases, of which only an erasure is for good (bugs 836, 842 and 1021).

| Option | Why, or why not |
|---|---|
| Put a hash of the folder's salt in each id | It tells another folder from this one, but not an older backup of this one |
| Write a marker over the key's file | One rename, but a merge of two folders then keeps whichever was copied last |
| **A marker beside the file, made before the file is removed** | Chosen. A crash in between leaves the key listed, so `destroy` is run again |

An erased person may get a new key. It has a new id, or a backup with the marker and without that key would call it erased.

Version 13 left no markers. If all its erased keys counted as missing, each order of a buyer who was forgotten then would hold its seats until someone acted. So new ids have a prefix, and in a folder
whose salt is of version 13, an absent key without that prefix counts as erased. Such a folder that has lost an old key still gets that wrong, and nothing on its disk could tell. So version 16 [deleted that exception](bugs/bug-836-late-keyring.md#keys-of-version-13).

Anyone can make up a sealed value with an unknown id. Its entry waits, holds up no other, and goes once the tenant runs `tess sealing destroy --id`.

`destroy` reads every file, since an id cannot be worked out from a name once the salt has been replaced or damaged. That is linear in the number of persons, and was not measured. An index would be one more thing that could be wrong.
