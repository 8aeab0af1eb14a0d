# Bug 768: `tess backup`, `verify` and `manifests` did not know added subnets

**Found by** the tester of networks that change.

**How it showed.** Each said that there was no such subnet or node.

**Cause.** They read only files, and not every folder has the added subnets.

**Fix.** `backup` and `verify` have the network prove a subnet that they do not know. `manifests` stays offline, and reads the key folder and what earlier commands have noted.

**Test.** The end of `a_new_subnet_is_given_the_governors_and_then_exchanges_calls`. That test was renamed, and expects the new words of one refusal.

**Cost.** In a folder that has not noted the subnet, `verify` needs a running network.
