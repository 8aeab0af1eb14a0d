# Bug 754: no subnet could be added once the founder's key was gone

**Found by** the tester of networks that change.

**How it showed.** `submit` told a present governor that it was not among the governors.

**Cause.** The new subnet knew only the founding key, and only a known key can carry an order.

**Fix.** Anyone can bring a new subnet the proof of its governors, under a key that is public. See [the design](../owners-across-subnets.md).

**Test.** `a_new_subnet_obeys_nobody_until_it_has_proof_of_the_present_governors` and `an_added_subnet_has_the_present_governors_and_gets_a_tenant_as_it_is_now`.

**Cost.** A stranger who reaches the new nodes can use up that key's nonces, and so delay the step. It gains nothing else.
