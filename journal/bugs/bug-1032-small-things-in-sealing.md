# Bug 1032: small departures in sealing and statuses

**Found** by the tester of moves and the bridge. (a) `tess deploy --init` refused a sealed field in the clear. (b) `Some(None)` could not be given for an `Option<Option<Sealed<T>>>`. (c) A read with a key or name of 400 bytes got 503. (d) `tess resend` exited with 1 after a local error.

**Cause.** (a) Deploys did not seal. (b) The search for sealed fields knew only `null` as absent. (c) The bridge took every error but an absence for the network's.

**Fix.** (a) It calls `seal_words`. (b) It asks the encoder's own `looks_absent`. (c) A rejected read is 400. (d) went with the clients' fixes. **What remains:** `--upgrade`, and the arguments in an order, still refuse a field in the clear.

**Test.** `values::tests::a_present_absence_is_no_sealed_field`, `bridge::calls::a_deploy_seals_the_arguments_of_init` and `bridge::calls::a_read_of_a_name_that_is_too_long_is_not_to_be_repeated`.

**Cost.** None.
