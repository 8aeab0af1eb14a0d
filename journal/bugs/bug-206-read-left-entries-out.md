# Bug 206: `tess read` showed part of a store as all of it

**How it showed.** A tester of the clients found it. A cell kept a balance of 490 in a library's item. `tess read bank`, which is to "read them all", printed only the cell's own items, with a certificate and no remark.

**Cause.** It read the whole store, and showed what the interface describes.

**Fix.** The other entries are shown in hex, under `(not described)`.

**Test.** `a_read_of_everything_shows_the_entries_that_the_interface_does_not_describe`.

**Cost.** The result has one more member if there are such entries.

**Independent attack.** The first case passed, and the fix held.
