# Bug 830: `named` said that a member did not exist, without proof

**Found by** the tester of the clients.

**How it showed.** The family was on an added subnet alone. Both clients answered that it had no such member.

**Cause.** They asked only the subnets that they knew. So did `traceOf`.

**Fix.** They say so only after every subnet has shown that it lists no further one. See [the design](../every-subnet.md).

**Test.** `a_user_who_has_not_heard_of_an_added_subnet_does_not_leave_it_out`, and the end of "a client learns a new subnet's key from one that it knows".

**Cost.** More reads, only where no known subnet has the family.
