# Bug 136: a stranger's copy of a call had its holder told `PassRequired`

**How it showed.** The tester who checked every promise found it, on four honest nodes. A tenant took guests, and their nonces' room was used up. A stranger sent a holder's calls without the pass, just ahead of the true ones.
Of 100, 46 were told `PassRequired` by more than f nodes, which clients take to be lasting. All 100 ran.

**Cause.** A call's id does not cover its pass. [Bug 45](bug-45-liar-skips-passes.md)'s fix dealt with two copies in one block. With the copies in two, the first one's rejection went to every connection that waited for the id.

**Fix.** A replica keeps with each waiting connection which pass it sent. `PassRequired`, `BadPass` and `TenantFull`, which can all depend on the pass, go only to those whose copy the block had.

**Test.** `a_copy_without_the_pass_in_an_earlier_block_does_not_end_the_holders_wait` fails without that distinction.

**Cost.** Up to 16 bytes for each waiting connection. A connection that has sent two different copies gets none of those three rejections: it gets the outcome, or `Unavailable` after 60 s.

**Independent attack.** In a second tester's 3,600 races, at replicas and through a gateway, no holder was rejected. Before the fix, 600 races at a round trip of 80 ms gave holders 591 rejections.
