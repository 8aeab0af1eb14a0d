# Bug 165: the simulator's links stayed slow after they had been healed

A search of new seeds found it. It is a bug of the simulator, and no node's code has changed.

**How it showed.** Seed 134001199 failed with "subnet 0 has not finalized for 5.1s". A bare quorum of nine nodes notarized 15 blocks and had finalizations for 12 of them, but one node never voted to confirm.

**Cause.** In the storm the cards ran at 20 Mbit/s, and three nodes with damaged logs were fetching batches of a megabyte from many peers. The simulator fixed each message's time of arrival as it was sent.
Many links were blocked in that way. For example, a message that left node 11 for node 10 at 25.00 s was to take 6.9 s. The healing at 26.44 s gave every card 480 Mbit/s, but that message kept its old time, and all that node 11 sent after it waited until 31.95 s.
So node 10 saw only eight votes to finalize, and the 5 s ran out while the quorum was not yet connected. Two other nodes began to confirm at 30.20 s and 30.97 s, just as such messages reached them.

**Fix.** When a healing makes the links faster, what still waits on each is sent at the new speed. It keeps its order and its share of the card, and nothing arrives before the link's whole backlog can have.
The limit of 5 s, and the moment from which it counts, are as they were. So are the storm and the seed.

**Tests.** `regressions::a_links_backlog_is_sent_at_the_speed_that_the_link_has_now`, which was seen to fail without the fix, and the seed, which passes with this change alone.

**Cost.** None.

**Limit.** On links that stay as slow as that, votes do wait behind batches, and a bare quorum waits with them.

**Independent attack.** A tester who did not write the change [accepts it](../changed-tests.md). At `eceb6ab` the seed fails without it (5.1 s) and passes with it (1.8 s). That run differed in detail from the one above: the healing was at 26.54 s, and the link from 11 to 10 had 4.0 s left.
Speeding up that link alone does not make the seed pass, since 40 links had over 2 s of backlog, and the longest at least 6.6 s.
