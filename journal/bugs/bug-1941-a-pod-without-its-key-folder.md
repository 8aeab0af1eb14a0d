# Bug 1941: a pod got no key folder

**Found by** reading `tess manifests`, after a tester's lead about added subnets. No cluster was at hand, so only the pod's script has been run.

**How it would show.** A node of an added subnet stops with "its keys are not those of node 1.0 in the network file". A newcomer of any subnet stops because it has no shares.

**Cause.** A pod got only `identity.json`. The ceremonies leave an added subnet's members, and a newcomer's shares, in the key folder. A newcomer's service was also named after the address in its network file, which is the leaver's.

**Fix.** The secret also holds the key folder's files, and a pod copies them to a volume that has no key folder. It never copies them again, or erased shares would come back. A newcomer's service is named after its own entry.

Putting the subnets' files in the ConfigMap would have needed no step of the operator's, but would have left newcomers without their shares.

**Cost.** Such a node's secret needs `--from-file=keys`, and is one more copy of its shares to destroy after a resharing.

**Tests.** `a_new_volume_gets_the_key_folder_from_the_secret_and_erased_shares_stay_erased`, and `a_newcomers_pod_is_named_after_its_own_address`.
