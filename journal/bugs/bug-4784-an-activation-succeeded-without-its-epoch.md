# Bug 4784: `tess govern activate` succeeded though the subnet did not enter the epoch

**Found by** a tester, on real processes.

**How it showed.** The command said that the subnet "has yet to enter" the epoch, and exited with 0. A script would go on to destroy the old shares, or to install the new release.

**Cause.** The wait's result went only into the text.

**Fix.** It is an error for that subnet, also when the command is repeated. The error says that the activation stands. A repeat with `--release` now waits for all subnets at once, after it has activated the remaining ones.

**Test.** `an_activation_fails_if_the_subnet_does_not_enter_the_epoch`.

**Cost.** A handover that takes longer than `--timeout` needs the command again, for exit code 0.
