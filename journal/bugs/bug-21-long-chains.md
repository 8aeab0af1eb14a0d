# Bug 21: after 40 minutes of unfinalized rounds the chain was too large to send

**How it showed.** With four nodes down, one liar voted to notarize and never to finalize. When the four came back and the liar stopped, twelve
honest nodes never finalized again. After half an hour they did, but answered the first call only 11 s later.

**Cause.** The unfinalized chain was served as one message, and left out in silence once it outgrew a frame. So was a finalized chain with only
one finalization, at its end. Every poll walked the whole chain, and every empty block was executed four at a time and signed.

**Fix.**

- Any chain is served in runs of 256 KiB (rule C2). A run ends at a notarization if no finalization is near, so the history keeps those of long
  stretches, and rebuilds them from the log. The asker says where the last run ended, since its tip may be on a long dead branch. No node
  takes over 2 MiB under one quorum, so whatever it holds it can pass on.
- Rounds slow down as the unfinalized chain grows, from eight a second to under three (M1).
- No poll walks empty blocks, in the tree or in the ledger.
- With a long backlog, empty blocks go to execution sixteen at a time, and one header in sixteen is signed (H1).

**Tests.** `unfinalized::` in the simulator: after 20,000 rounds the subnet finalizes in 1.7 s and answers in 5.6 s. `long_tree::` plays 45 minutes
in full on bare consensus, and has a new story with a dead branch of 70,000 blocks. That test no longer takes room away to save time. The test
double's check that a maker is shown the chain from its first block now applies to chains of under 64 blocks, since longer ones are abridged.

**Cost.** A question carries 40 more bytes, so the peer protocol changes. After a long outage each of the first rounds waits 400 ms.

**Limits.** The time to recover still grows with the outage, since each block is fetched and executed: about 0.15 s for each thousand blocks in the simulator. Past 320 there are only skip blocks, which cost far less ([bug 24](bug-24-hoarded-batches.md)).

**Independent attack.** Nodes that caught up beside a liar who claimed to be slow were not left with a long backoff. The runs were otherwise only read, and nothing was found.
Over a thousand [ordeals](../simulator.md#ordeals) were then run, most with an outage that begins after twelve rounds. They laid wipes, restores, rot, liars and power cuts over it. The one that failed was [bug 11](bug-11-memory-at-start.md)'s.
