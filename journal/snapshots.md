# Snapshot transfer

**Partly replaced:** an outline's hint is [gone](hostile-sources.md), and the fixed rate for each peer is now [one budget](bulk-budget.md).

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
as a hint. We thought that a false hint would waste bytes and nothing else. That was wrong, and [the hint is gone](hostile-sources.md).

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

## Peers, and pacing

The first download had its own list of sources, its own timer, and a rule about the median answer. The replica had three more
lists beside it, for the doubted, the unanswered and the failed. It asked for 12 MiB at once and took it as fast as it came,
and the state worker of a node that lagged ran at a low priority to make up for that.

Now `Download` knows nothing of peers. It opens requests and judges responses. The replica spreads the requests with the shared
fetcher and health record, and each source has three places, so a liar can hold up only its own. That replaces the rule about
the median. With those of the certifier and the draws, the named constants in these files went from 28 to 16.

- *A rate at the receiver alone* does nothing against a liar that asks.
- *Dropping requests over a budget*, as for other questions, would have a node time out on honest sources, and blame them.
- *A share of the state worker's time* would adapt by itself. But on a saturated worker each piece waits behind a block, and we
  reckoned 45 s for 250 MB.
- **A queue and a rate at the source**, 6 MB/s for each peer, and a cap at the receiver of what n - f - 1 sources give.

Only the last was built. Four of 13 nodes came back together under 7,500 calls a second, after 25 s away, on a shared 32-core
Xeon VM:

| Load average | Download, s | Start to serving, s | Holds' p99 in each of the next three seconds, ms |
|---|---|---|---|
| 19 | 1.5 | 2.6 to 2.9 | 193, 190, 209; then 182 to 202 |
| 47 | 2.5 to 2.7 | 8.8 to 10.1 | not read |

Both runs still had the low priority. In the second, the replay after the download took 5 to 6 s, and one node missed its 10 s.
We put that down to the priority, since a thread at niceness 10 gets a ninth of a contended core, and removed it.

We made one mistake on the way. Once a node would adopt only snapshots newer than its own state, a liar could offer the newest
certificate, which no honest node has pinned, and never serve it. The node would execute nothing meanwhile, and if the subnet
needed it there would be no newer pin. So a turn ends by going back to the blocks.
