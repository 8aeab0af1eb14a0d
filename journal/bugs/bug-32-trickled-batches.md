# Bug 32: one liar kept a returning node from its snapshot

**How it showed.** A node that the subnet needed lacked batches which only liars still held. One of them handed it a block's batches every 0.9 s,
and calls waited 68.9 s, against 1.8 s.

**Cause.** A node under 20 s behind fetched a snapshot only after a whole second with nothing to execute, and each block began that second again.

**Fix.** The waits add up until the node is current (rule J3). Each block takes off an eighth of the block time that it gains. Were it to take off all,
a liar could hand blocks over at the pace of the chain, and hold the node for 20 s. As it is, liars can add under 3 s.

**Test.** `lost_batches::a_liar_cannot_keep_a_node_from_a_snapshot_by_handing_it_old_batches_slowly`, in the simulator. Its liar now
sends each batch once, however often a block was repeated, since an answer of over 256 cannot be decoded.

**Cost.** A node that gets old blocks slowly from honest peers now fetches a snapshot beside them, and takes whichever gets there first.

**Independent attack.** The reproducer fails on the old code, with 68.9 s against 1.8 s. The rule was only read besides: a liar must now bring execution forward at eight times real time to keep a node from its snapshot, which soon leaves it nothing to hand over.
Over a thousand [ordeals](../simulator.md#ordeals) then kept batches or pieces from some nodes, at times beside liars. No node waited for old batches, but none of those liars aims at this rule.
