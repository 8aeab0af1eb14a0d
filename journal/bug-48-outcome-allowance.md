# Bug 48: one address kept a tenant's allowance for outcomes full

This is partly fixed.

**How it showed.** A stranger asked one cell for 16 KB replies, 400 times a second, against an allowance of 16 MiB. Of 2,000 honest calls to another cell, 194 got through in 300 s.

**Cause.** The allowance was the whole tenant's, and when it was full every call was turned away (rule O4).

**Fix.** Replies of up to 128 bytes no longer count, since the calls that fit in blocks bound them. Past the allowance, a lightly loaded cell that has no large outcome in
the state still takes calls (rule U8), until twice the allowance is used. So the stranger stops only the cells that give large replies. None of Gatehouse's does.

**Test.** `one_address_cannot_keep_a_tenants_outcome_allowance_full` fails without the fix. With it all 2,000 are answered, within 220 ms.

**Cost.** It changes what a block does. A tenant's large outcomes may take twice its allowance, and its small ones are charged to nobody: a subnet that runs 50,000 calls a second
can hold up to 780 MB of them, whoever's they are.

**What is left.** The users of the very cell that gives the large replies are still shut out: `nor_the_users_of_a_cell_that_gives_large_replies_out` is expected to fail. And a tenant
with 16 or more such cells and the least allowance can be taken to the second limit. Two designs were considered and not built. Sharing the allowance by address fails behind a
gateway, which nodes see as one address. Failing a large reply once it is known would give honest callers a certified refusal that they do not deserve. A call that states the
largest reply it may get would end it, and needs a new field in `/v1`.

**Independent attack.** Read. Small outcomes are bounded by the calls that fit in 90 s of blocks, and a mark frees exactly what it counted, also if version 5 wrote it. No further fix was tried.
