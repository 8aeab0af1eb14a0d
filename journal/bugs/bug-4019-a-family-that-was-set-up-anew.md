# Bug 4019: a restore gave a name two cells, if its family had been deleted and set up elsewhere

**Fixed.** Found by a tester of the operator's tools.

**The cause.** `learn_family` ignores a copy that does not continue its own, `tess` never asked about a family with one list, and its comparison left the lists out. `tess family` then refused to mend it, since the subnets disagreed.

**The fix.** [the comparison](../comparing-a-restored-subnet.md) takes whole copies. A family whose lists have parted is closed for all requests. `tess family` ignores closed copies, and a closed copy without members takes other lists.

**The tests.** `a_family_that_was_deleted_or_set_up_anew_is_closed_until_its_owner_has_mended_it`, and the seeded story in `comparing.rs`.

**The cost.** The owner and then the operator must each run a command.
