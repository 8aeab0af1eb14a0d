# Rounds that are notarized and not finalized

**Replaced by** [the skip block](skip-block.md).

## The problem

Seed 243 left three of four nodes up. They notarized eight heights in 5 s and finalized none. Two people saw it, and for both
it went away with their next change, because any change gives every seed a new history. That is not a fix, so we went back
to the commit where it failed (`8eb5622`) and traced it.

Two of the three nodes had no room for a payload (M4), because their headers were waiting for endorsements. The third had
room. Whenever it ranked first it made a block with a payload, the others refused that, and an empty block won. But a maker's
block is its vote, so it could not vote to finalize the winner, and a bare quorum needs every vote. Room would have come back
with the next finalized block. The third node ranked first six times in a row, which happens once in 64.

Our first guess was that the ranking had demoted both of the other nodes. It had not, and it cannot demote more than f.

## Options

All make a maker's block empty, since no honest node refuses an empty block.

| When | Result |
|---|---|
| More than f + 2 rounds are unfinalized | Cures the seed. But it also stops payloads when only the votes to finalize are late, and two tests of M3 rightly fail |
| That, and this maker's own block lost one of them | Cures the seed. 6 of 2,800 new seeds still stall for 5 s |
| **That, and one of them had rival blocks** | With the change below, those 2,800 seeds and 1,400 more pass |

We traced five of the six. In one, each maker with room had to lose once before it gave way, which the third option cures. In
two, a repaired liar waited for 2 s at every height where it had once promised a rival (R4). It now waits one rank delay. The
other two were not explained. One more change lay between the two searches, so the six seeds had new histories, and that they
pass proves little. The evidence is the rate of failures over new seeds, in [the page on adaptive liars](adaptive-liars.md#new-seeds).

## What it costs

Nothing while rounds are finalized. Liars can keep only their own f rounds in a row from being finalized, so they cannot set
this off by themselves.

This rule was later replaced by one without a threshold ([skip-block.md](skip-block.md#what-it-does-not-cure)).
