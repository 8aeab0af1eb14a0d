# Bug 4241: a subnet that was added after a restore was never heard

**Who found it.** A tester, on real processes. Subnet 1 was added after subnet 0's last backup, and both were lost. Subnet 0 was restored, and a new subnet 1 was added. Every command succeeded, but subnet 0 refused all links from it, and went on trusting the lost subnet's keys.

**Cause.** The key folder keeps each added subnet, and outlasts a restore. The replica took from its state only the subnets beyond those, and never compared the others.

**Fix.** The state decides. If it has another certifying key for a number, the node replaces that subnet in its key folder, forgets its epoch, and starts again within its process.
Swapping the keys in place would have saved that restart, but the directory, the links, the streams and the verifiers each remember a subnet, and all assume that it only moves forward.

**Cost.** One comparison for each added subnet and block. In this rare case all nodes restart at once, so calls wait for a second or two.

**Test.** `a_subnet_that_takes_the_number_of_a_lost_one_is_heard`. The restored nodes must now be told not to wait for the lost subnet ([bug 4000](bug-4000-a-lost-epoch-stopped-a-subnet.md)), so the tester's script needs that step too.
