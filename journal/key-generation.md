# Making keys without a dealer

**Current.**

**The problem.** Each subnet needs two threshold BLS keys, one that takes f + 1 shares and one that takes n - f, and no
machine may ever see either whole. It happens once, with the operators present, so it can afford to need all of them. What
it cannot afford is to succeed with a key weaker than it looks.

## The options

Only the first was built. The others were read or reasoned about.

| | For | Against |
|---|---|---|
| Commonware's joint Feldman | Already a dependency, on the same blst. Its member i holds the value at i + 1, as ours does | Gets past a silent member by publishing its share. Its own documents say that a partition can expose 2f of them |
| Commonware's Golden | One round, checkable by outsiders, and no reveals | A 2025 paper, with zero-knowledge proofs that we could not judge. It buys tolerance of absence, which we do not need |
| Our own, on `threshold`'s polynomials | About a hundred lines | The checks that get forgotten, such as the exact degree, are why one uses a library |

## Turning the reveals off

The library takes a *fault model*: how many may fail, and how many make a quorum. Ours says that none may fail, and sets the
quorum apart from that, to f + 1 or n - f. So one protocol makes both keys, and the library itself refuses to write or accept
a transcript with a revealed share. We stop before that point anyway, as soon as a receipt is missing.

That also gives agreement without a broadcast channel. A dealer's transcript needs every member's signature on its
commitment, and an honest member signs one for each dealer, so no dealer can have two. Other subnets take a subnet's keys
only if all of its members announce the same. Last, everyone signs a hash of all keys, but only after its own shares are on
disk. The network's id is the start of that hash. An id taken from the roster would have been simpler, but then two
ceremonies on one roster would make two networks whose votes count in each other.

Before anyone deals, every member pledges a hash of its commitments, so that none can choose its own after seeing the
others' ([bug 52](bugs/bug-52-late-dealer.md)).

Two things in the library we had not expected:

- It sums only the first quorum of sound transcripts, and passes over unsound ones in silence. A cheat could have gone
  unnamed, or split the members by sending a bad one to some. We have it check each transcript alone first. The sum has
  f + 1 dealers or more, so an honest one.
- It numbers members in the order of their keys. We could have wrapped its key type to impose the roster's order. We took its
  order instead, and so a roster can be concatenated any way.

## Naming the right one

If X withholds a message from A, then A goes quiet, and everyone else is waiting for A. With one timeout for each round, they
would all run out together, and most would name A. So deadlines are counted from the roll call, each a round later than the
last: A runs out first, and tells the others.

They have only A's word. Shares travel over TLS and are not signed, so A cannot prove that one was false; and proving it would
mean showing it. The message therefore gives both names. A cheat can therefore
always accuse, as the *witness*, and people have to settle which of the two to drop. But while at most f cheat, an honest witness names only a
cheat ([bug 65](bugs/bug-65-replayed-transcript.md)).

One cheat can also withhold its last signature from some, so that only the rest finish. The file that those hold is whole and
signed by all, and everyone has stored its shares, so copying it is the mend.

## Measured

Whole ceremonies, one `tess ceremony` process for each node, over loopback on a 32-core Xeon VM at a load average near 200,
with raised priority:

| Nodes | Seconds | CPU seconds, all together | Network file |
|---|---|---|---|
| 2 x 13 | 1.3 | 5.2 | 22 KB |
| 8 x 13 | 5.1, 4.2 | 31, 27 | 89 KB |

Everyone connects to everyone, so the cost grows with the square. 988 nodes have not been tried; on one machine they would
need a million connections. [docs/drills.md](../testing/drills/README.md) has a sale on such keys.

## A wrong guess nearby

The test that proof of a lie outlives a restart first used four nodes, and no proof ever came. The liar and the two nodes
that get one of its blocks are already a quorum, so the round ends before anyone compares blocks. That is harmless to
the chain, but it means that an equivocator can go unnoticed. The test now uses seven, where neither half is a quorum.
