# Bug 751: one governor of three took over an added subnet

**Found by** the tester of networks that change.

**How it showed.** The founder gave the signed order to subnet 0 alone, gave the new subnet a chain of its own, and admitted itself there as tenant 1.

**Cause.** A new subnet began by obeying the network file's operator. Only `tess` checked its chain, and the founder need not use `tess govern submit`.

**Fix.** The old subnets record their governors as they add the subnet, and the new one obeys nobody until it is shown that row, certified. See [the design](../owners-across-subnets.md).

**Test.** `a_new_subnet_obeys_nobody_until_it_has_proof_of_the_present_governors`.

**Cost.** One row and one call for each added subnet.
