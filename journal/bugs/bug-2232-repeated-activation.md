# Bug 2232: repeating a finished activation failed

**Found by** a test that was written for an untried suspicion.

**How it showed.** A second `tess govern activate resharing-1.json` exited with 1: "no order waits to be activated there".

**Cause.** The command looked only for a pending change.

**Fix.** If the subnet's newest certified epoch has the result's number and membership, the command reports that epoch and exits with 0.

**Options that were weighed, and not built.** Comparing only the number would confirm the result of another attempt at the same resharing.

**Test.** `a_finished_activation_can_be_repeated_but_not_with_another_attempts_result`, which fails without the fix.

**Cost and what is left.** No further read. 

## A release

Repeating a release's activation still exited with 1. That command named no version, so success would also have been reported for a release that was cancelled or never ordered. With `--release N` it now succeeds if every subnet has activated or runs that version, and activates no other. The test of a release that is not fit has both cases.
