# Bug 1642: a deploy failed on the cell that its stopped run had just created

**Who found it.** The test of random releases and killed deploys, once, on a loaded machine.

**How it showed.** `tess deploy` was killed and run again at once. It exited with 3: "the tenant has a cell of that name already".

**Cause.** The killed run's `create` was executed after the second run had looked the name up.

**Fix.** The name is looked up again once the module has been deployed, since that call follows the key's earlier ones. If its cell runs the same module, the command goes on as if it had found it at first.
Another module is still refused, since that may be somebody else's new cell.

**Test.** `deploy_takes_a_creation_that_its_own_first_call_lets_in_for_its_own`. Its set-up is taken out of the like test of upgrades, which is otherwise unchanged.

**Cost.** One more read for each creation.
