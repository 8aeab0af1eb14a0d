# Bug 4051: a stream stopped if only a far node could reach the other subnet

**How it showed.** A tester cut three of a subnet's four nodes off from another subnet, and put the fourth 150 ms further from its peers. Calls across waited for over 60 s.

**The cause.** With few streams, a node's slices entered only its own blocks, and a far node loses most of its turns in a busy subnet.

**The fix.** A node that has held a slice or an acknowledgement for 2 s and 16 heights, while the stream has not moved, seals it as a carrier would. Any maker then names it.

**The test** is `one_link_is_enough_though_the_node_at_its_end_wins_no_turn`.

**The cost.** One look at what is held, for each stream and block. Each crossing by such a link waits for a probe and those 2 s. If a subnet makes only empty blocks for that long, several nodes may seal the same slices once.
