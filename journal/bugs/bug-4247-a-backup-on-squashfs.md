# Bug 4247: a backup on a squashfs image could be neither verified nor restored

**Found by** a tester.

**How it showed.** Both commands failed with "Invalid argument".

**Cause.** A folder and its manifest were synced even when they were only read, and squashfs refuses that.

**Fix.** In a folder that is opened only for reading, that refusal is no error. Skipping the sync altogether would let a reader act on what a killed writer had not made durable.

**Test.** `a_folder_can_be_read_on_a_file_system_that_cannot_sync`.

**Cost.** None.
