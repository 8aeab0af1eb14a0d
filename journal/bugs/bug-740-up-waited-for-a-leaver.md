# Bug 740: `tess up` was never ready after a member was replaced

**How it showed.** The tester of the operator's tools replaced a member of a local network. The next `tess up` waited 180 s for the leaver, and gave up.

**Cause.** The launcher took its nodes from the founding file.

**Fix.** It reads the newest proofs in the nodes' key folders. A folder whose identity no longer has the seat is neither started nor waited for, and `tess up` says so. A newcomer that is kept in the founder's place runs at its own addresses.

**Test.** `old_data::local::a_node_that_has_lost_its_seat_is_neither_started_nor_waited_for`.

**Cost.** One pairing at a start for each subnet that has changed its epoch.
