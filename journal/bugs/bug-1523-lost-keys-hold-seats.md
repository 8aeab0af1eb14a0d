# Bug 1523: after `--replace-keys`, earlier buyers' orders held their seats unpaid

**Found by** the tester of the clients and connectors.

**How it showed.** Their charges were never posted, and `forget` did not help.

**Cause.** Their cards' keys were missing, not erased, so the bridge waited for a backup.

**Fix.** `--replace-keys` gives up the missing keys of all cards and open charges, and says how many. `forget` does so for its buyer. `tess sealing destroy` takes several `--id`s for this.

**Test.** "a missing key stops the report until `forget` or `--replace-keys` gives it up for good".

**Cost, and what else was considered.** A keyring that turns up later no longer opens those details, so the guide says to restore it first. Removing the cards from the cell would spare each buyer one decline, but would not free the charges that are open.
