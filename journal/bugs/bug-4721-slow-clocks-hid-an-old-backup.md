# Bug 4721: slow clocks hid a restore from a page or a bridge whose last block was lost

**Found by** a tester, by reading.

**Cause.** [Bug 4056's fix](bug-4056-a-restore-shut-gates-and-pages.md#without-clocks) asks whether the chain has a fork above the page's last block. But a fork is at the backup's height, so a block that was lost is above it, just as is one from after an earlier restore. Only the time gap showed that case, and its test had a fork whose range reached past the block.

**Fix.** A page notes the forks when it first has a stake, and after each check. If they have changed since, there has been a restore.

**Test.** "and of one from a backup far below its last block, whose pause slow clocks hide".

**Cost.** One more read for each gate, and for each buyer with an order.

**What is left.** One backup that is restored twice can give the same forks. A page that looks only once the second chain has passed its height then depends on the clocks again.

## The bridge

It made the same comparison, and took new keys after such a restore though its store could be an older copy. Its notes of a subnet's last block now have that block's provenance, which it checks on any chain that has a fork. A note of an earlier release has none, until it is next written.

**Test.** `a_bridge_that_was_stopped_knows_of_the_restore_though_the_new_chain_has_passed_its_last_block`, on nodes with wrong clocks. It fails without the fix. The note of an outbox with ids from the time has the same change, and no such test.

**Cost.** One more range in the read that it makes every 30 s.
