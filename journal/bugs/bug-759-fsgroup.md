# Bug 759: Kubernetes' `fsGroup` stopped every node that had reshared

**Found by** the tester of epochs, who set by hand the modes that Kubernetes documents. Each node exited with "other users can reach it".

**Cause.** Each mount opens a volume's files to the pod's group. The init container closed `identity.json`, but the shares of later epochs are on the volume.

**Fix.** A second init container closes the key folder, if there is one. `fsGroupChangePolicy: OnRootMismatch` would be shorter. But storage drivers that apply the group themselves ignore it, and it would not help a volume that is already open.

**Test.** `a_pod_closes_its_key_folder_before_its_node_starts` runs the manifest's command. The reporter's script only looks for `chmod` in the manifest. No Kubernetes was run. **Cost.** Operators must apply the manifests again.
