# Bug 41: a subnet that was cut off stopped a tenant's calls on healthy subnets

**How it showed.** A tenant with 64 MiB of storage made 4,500 calls towards a subnet that was cut off, far below its quota. Then none of its
calls was answered, even within its own subnet.

**Cause.** Each unanswered call kept 16 KiB of the tenant's allowance for outcomes (rule O4), whichever subnet it waited for.

**Fix.** Only messages that wait in an inbox keep room. The replies of chains under way may overdraw the allowance.

**Test.** `a_subnet_that_is_cut_off_holds_up_only_the_calls_that_need_it` fails without the fix and passes with it.

**Cost.** It changes what a block does. A tenant that answers from the end of chains can pass its allowance by 16 KiB for each call that its quotas
let it have in flight, which is 750 MiB for each subnet at the default. It pays 64 gas for each of those bytes, and the cells that gave them take no
more calls until they have been pruned.

**Independent attack.** Read, and nothing was found in the allowance. The first fix for bug 39 had opened another way to the same harm: [bug 75](bug-75-held-back-by-stuck-chains.md).
A later attack ran 6,000 calls whose chains were stuck beyond a healthy subnet, with the least allowance, so that they filled both the quota and the line of calls that wait. That cell's local calls, and another cell's to the healthy subnet, were all served at once.
