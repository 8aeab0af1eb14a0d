# Snapshot transfer

A node that is far behind, or wiped, must fetch 250 MB in well under 30 s from peers of whom four may lie, while the
root that it wants keeps moving.

## Pieces

Only reasoned about:

- *Fixed chunks and a list of their hashes* needs the server to make the list for each version, and the client to trust
  or certify it.
- *Key ranges with witnesses* check well, but cannot skip what the client has.
- **Subtrees, asked for by their way from the root.** A piece is a pruned trie that must hash to a node the client
  already trusts, so the server prepares nothing and one false piece names its sender.

Where the client has nothing, it asks for whole subtrees; what does not fit in 512 KiB comes back as hashes, to be asked
of other peers. Where it has something, it asks for an outline of seven levels and fills in the hashes that it knows. An
outline has no keys, so the client could not tell where in its own trie to look. Each therefore carries one unchecked key
as a hint. A false hint wastes bytes and nothing else.

From the `figures` example (`snapshot`): 2 million rows, twelve peers, two runs on a 32-core Xeon VM shared with other
builds. There is no network in it; it counts round trips in lockstep.

| Client | MB | Round trips | Client, s | Spilling to disk, s | All servers, s |
|---|---|---|---|---|---|
| empty | 260 | 30 | 0.5 | 0.7 to 1.5 | 0.9 to 1.1 |
| every other row changed | 274 | 25 | 1.2 | 0.9 to 1.4 | 0.6 |
| one row in 200 changed | 19 | 5 | 0.2 | | 0.03 |

At 30 ms that is under a second of waiting. Changing every other row changes every bucket, so nothing is saved there,
and the outlines cost 5%.

## Drafts

What has been fetched is a trie with missing nodes, in the same arena as the state. It can therefore share nodes with the
old state, be saved by the checkpoint code and be evicted. The manifest lists drafts apart from the saved version, so a
restart resumes the download and can never take a draft for a state.

When the target moves, the old draft becomes one more trie to take nodes from. We first kept four, assuming that each new
draft soon takes over what the last one had. It does not: it takes only where it has reached, so a draft that is dropped
early takes its work with it. With the target moving seven times during a 30 MB download, four drafts fetched 42 MB and
sixteen fetched 35. We keep sixteen, and drop the one that cost least.

## Peers

A false piece bans a peer for the rest of the download. Two seconds of silence, or "gone", drops it until the target
moves. A peer much slower than the median gets no more work; the median, because a liar can be the quickest by answering
very little. The two seconds are fixed, which suits links of 100 Mbit/s and up, as 12 MiB can be on its way at once.
