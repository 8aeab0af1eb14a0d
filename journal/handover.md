# The handover

## The problem

A network was frozen at its founding. A member that left, or whose key leaked, used up one of the f for ever, and a new protocol version took two edits and two restarts by everyone.
[The rules](../docs/protocol.md#epochs) say what there is now, and [the model](handover-model.md) came first. The options below were reasoned about, and only the chosen ones were built.

## Decisions

| Question | Not chosen | Chosen |
|---|---|---|
| What follows the last block B? It has a child in each epoch | A flag on skip blocks that says which epoch builds them. Every place that rebuilds a gap would have needed it | The new epoch begins with one fixed, empty child of B, as in Diem. A skip block then always has its parent's epoch |
| How does the signer know that a block descends from B? | A tag in the hash, which needs no new arguments but shortens the hash | It is shown the block or its parent. That is three more hashes of about 300 bytes a round |
| What proves an epoch? | A witness of the directory's row. It needs a read of the state, and a trie format that an older release knows | B holds the hash of the next configuration. B's own hash has a fixed outer form, so a release can check a block that it cannot decode |
| How is another subnet's slice checked in a replay? | Every node keeps all committees of all subnets, and fetches those that it lacks | Slices are checked before the vote, so f + 1 votes show that an honest node has. A node keeps only each subnet's newest keys |
| When do retired keys stop counting elsewhere? | When routing takes a slice of the later epoch, as the design had it. Each epoch would have sent an empty slice to all | As soon as a voter has the proof. Routing knows nothing of epochs |
| How does a node learn of a change if it cannot link? | From the client API, which needs a serving peer at an address that it knows | Either end shows its proofs on the peer port after a failed handshake. The others know where the stale node is |
| Which program is the next release? | One path, such as `tess.next`. A supervisor that restarts the old program after a second upgrade would find the wrong one | The version is in the name |
| Does a leaver erase its shares? | At the certificate. But it may be the only node with that, and must be able to restart and show it | Its operator does, once all have moved on |

## What we had to get right

- **A node that cannot reach B must still switch, and the next release discards its log.** We first let it switch after two idle seconds. But a paused machine is idle too, and after a power cut all might have done so at once.
  It now also needs f + 1 peers that have switched.
- **Liars of two committees can add up.** Four old ones may have attested to a batch, and a newcomer makes the fifth. A replaced seat's attestations and offers are dropped.
- **Peers drop the batches of an epoch that they have yet to enter,** and an author's next turn may be 13 rounds away. So a node seals nothing until a quorum has reported in the new epoch.
- **An empty round became dearer** by one row read, for the activation. The simulator's counts caught it, and the executor now remembers that row.
- [Bug 360](bug-360-wrong-share-for-a-last-block.md).

## Figures

In the simulator, with 13 nodes, a 30 ms round trip and a call every 20 ms, the longest wait was:

| | Usually | Across a handover |
|---|---|---|
| All up, and all shares renewed | 180 ms | 360 ms |
| Four dead, and replaced | 220 ms | 460 ms |
