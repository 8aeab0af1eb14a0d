# Bug 86: liars could keep each confirmation to one node

**How it showed.** An independent reader found it while attacking the fix of [bug 28](bug-28-later-liar.md). Of thirteen busy nodes four lie, and one honest node's syncs take 20 to 60 ms longer. Eight honest nodes then
finalized only once in 1 to 2 s, for as long as the attack went on. Nothing forked, and nothing was lost.

**Cause.** The liars send their votes to finalize to all but one node, and their votes to confirm to that one alone. It sees a confirmation before the slow node's vote to finalize, closes the round, and
never votes to confirm. The other honest nodes are one vote short. Rounds go on, so they ask nobody (C3), and the liars choose a node that is not the next maker, which would pass the quorum on (C1).

**Fix (rule F2).** A node that sees a confirmation in an open round, and has not voted to confirm there, sends that quorum to everyone. So every honest node that keeps up gives the others its vote or the whole proof.

**Test.** In `crates/consensus`, `confirming::liars_cannot_keep_confirmations_to_one_node`. The longest pause was 2.0 s, and is 85 ms. It was not run on real processes.

**Cost.** A node that is late for a round sends a quorum, about 650 bytes with thirteen nodes, in place of one vote. A peer that has it already drops it unchecked. No format changes.

**Independent attack.** `confirming::nor_can_they_keep_them_to_any_few` has up to three slow nodes, and liars who favour nodes at random in each round. Without the fix some node finalizes nothing for 1 s. With it none did, in 60 seeds.
