# Bug 4461: a kept chain waited for a subnet that knew the other chain's epoch

**Who found it.** A tester of [bug 4000](bug-4000-a-lost-epoch-stopped-a-subnet.md)'s fix. One of two subnets was restored and renewed its shares. A disk of the lost chain turned up, and its chain was kept by the steps of "Two chains". The copies logged for good that they were waiting for subnet 1, which served. Nothing was lost.

**Cause.** Rule `start.other-subnets` counted no answer that named a later epoch, even if the node had refused that epoch's proof.

**Fix.** There are two cases.

| The kept disk is | What the node can tell | What happens now |
|---|---|---|
| Higher or newer than the renewal | Its own final blocks contradict the proof, so it can never enter that epoch | That answer counts. It still takes n - f of them, and each is judged by its own proof, so a liar cannot hide a later epoch that fits |
| Lower and older | Nothing. It looks just like bug 4000's backup with safe copies that are too old | It still waits. "Two chains" now has the step that it lacked, which is to name the other subnets |

Going on by itself in the second case was rejected. An operator who had only put back the wrong safe copies would get a chain that no other subnet hears.

**Cost.** In the first case the subnet serves before the others hear it. They do once it has renewed its shares, which the manual's steps include.

**Tests.** The simulator's `it_does_not_wait_for_a_subnet_that_knows_only_another_chains_epoch`, and for the second case `without_that_epochs_shares_it_waits_until_it_is_told_not_to_and_then_keeps_its_calls`.
On real processes both cases kept the disk's calls, and calls crossed both ways after the renewal. The tester's script for the lower disk still waits without the new step.
