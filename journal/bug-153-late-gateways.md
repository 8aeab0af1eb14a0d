# Bug 153: the Rust client could not start through a gateway that was listed late

**How it showed.** A tester of the clients found it. With four nodes and six gateways, of which the first four were down, every `tess --via-gateways` command failed.

**Cause.** A client begins by asking its sources for their newest certificate. It numbered them by the subnet's members, even when they were gateways.

**Fix.** It asks as many sources as it has. `tess` also dials all of those, and not only 16, when it decides whether to use gateways.

**Test.** `a_client_starts_through_a_gateway_that_is_listed_after_more_dead_ones_than_there_are_nodes` fails without the fix.

**Cost.** A new client asks every listed gateway once.

**Open.** The Rust client uses only the first 64 gateways of a network file, since its sets of sources have 64 bits. Behind 64 dead ones it is not served.
`and_so_does_one_behind_64_dead_ones` is expected to fail. A fix is left to try: to give a dead source's place to a gateway that has none.

**Independent attack.** A second tester's rerun passed, and so did a good gateway behind 63 that refused or were silent.
