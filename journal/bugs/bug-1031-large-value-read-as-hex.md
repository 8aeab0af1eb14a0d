# Bug 1031: a large but legal value was read as hex

**Found** by the tester of moves and the bridge. The value was a list of 60,000 one-byte seats.

**Cause.** The JSON of a value was bounded at 4 MiB, against lists of things that take no bytes, and what cannot be decoded is shown in hex.

**Fix.** Each byte that is read allows 1 KiB more. Some bound must stay, since a stranger's module chooses the names. A value that is past even that, or that its cell misdescribes, is shown in hex, and the read, query or verdict then has a `warning`. An error would hide all the other rows of a map, and the outcome of a call that has run.

**Test.** `values::tests::a_full_value_of_small_things_with_long_names_is_shown_by_its_type`, and `a_value_that_is_shown_as_bytes_comes_with_a_warning`.

**Cost.** The bound for a full value rises from 4 to 68 MiB.
