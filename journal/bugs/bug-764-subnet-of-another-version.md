# Bug 764: a subnet of another protocol version was added for good

**Found by** the tester of networks that change.

**How it showed.** New operators installed a later release than the network's. `submit` exited with 0, and no call crossed.

**Cause.** Nothing compared versions.

**Fix.** Before any subnet gets the order, over f members of each, the new one included, must say that they run the version of this `tess`.

**Test.** The check runs in every test that adds a subnet. `a_governor_who_reaches_only_a_gateway_adds_a_subnet_unless_another_version_founded_it` shows the refusal, by a founding's sign-offs. A refusal by statuses needs two releases, and was shown only by the tester's script, with version 12.

**Cost.** Every subnet must be up. The nodes cannot check this.
