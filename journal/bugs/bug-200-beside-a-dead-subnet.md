# Bug 200: beside a dead subnet, commands hid what they had missed, or skipped healthy subnets

**How it showed.** A tester of the operator's tools killed one of three subnets. `tess suspend` never mentioned it, and exited with a certified no from
another. `tess admit --owner`, meant to revoke a stolen key, stopped at it and never tried the third.

**Cause.** `suspend`, `resume` and `realign` kept only their first error. `admit` and `passes` went through the subnets in turn, and ended at the first.

**Fix.** All five try every subnet, and all but `realign`, whose calls share a nonce, do so at once (`session::on_each`). They print every error with its subnet,
and exit as after the one that leaves most in doubt: unknown, then pending, then an error, then a certified no.

**Test.** `a_command_changes_every_healthy_subnet_and_names_every_other`, seen to fail for all five with the old `tess`.

**Cost.** The results of `admit` and `passes` come in no fixed order, and `--json` may print several errors.

**Independent attack.** Five commands beside a subnet without a quorum named it, and served the others.
