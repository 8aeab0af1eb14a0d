# Bug 28: a node that begins to lie after a wiped one was repaired can have a second block finalized

**Open.** `a_later_liar_cannot_use_what_a_repaired_node_signed`, in the signer's model, is expected to fail. `wipes.rs` plays the story in the simulator.

**How it shows.** Of four nodes, A and D vote to finalize block B. D is cut off, and A loses its disk. A, C and E finalize a rival, which repairs A. Later C begins to lie, and
sends D its vote to finalize B. With A's old vote and its own, D has a quorum. Never was more than one node faulty.

## Why no rule for starting can prevent it

Take any rule by which A decides, from its disk and its peers' answers, what to vote for. Let the round have had two blocks, B1 and B2. C and E have each voted for both, have
seen no quorum, and have not voted to finalize. D is silent, and A starts from a disk that shows no vote in this round. Three histories look exactly so to A, C and E:

0. A was only stopped before the round, and its disk is current. D has crashed.
1. A and D saw B1 notarized, and voted to finalize it. A's disk was then rewound, and D is cut off.
2. The same with B2.

History 0 has one fault, so A, C and E must go on and finalize some block at that height. They do the same in the other two. That block is not B1, or not B2; say it is not B1. In
history 1, A is then repaired, as far as anyone can ever tell. C may now turn, and its vote with the two old ones is a finalization of B1. D cannot refuse that, since it is
just what D would see if E had crashed and C's honest vote had been delayed. So progress with n - f nodes, rewound disks, a later liar, and finality from one quorum of votes to finalize
cannot all be had.

## What was considered

- *A wiped node abstains in round W.* An empty disk can be told from a current one, so this escapes the argument for wipes, though not for rewinds. But the round then never ends
  while f others are down, and a subnet must now survive that. It trades a fork that no client can see for a lasting stall.
- *Old votes to finalize expire.* That makes safety rest on clocks, delays every repair by the expiry, and finalizes nothing on a network that is slower than it.
- *A third step,* in which a block is final only once a quorum says that it has seen a finalization. That escapes the argument, since a misled node is alone in saying so. It costs every call
  one more message delay. The certificate is much like that step, but see below.

So what is left of the bug is a node that executes a wrong block, serves nobody, and recovers from a snapshot. `but_it_gets_no_second_certificate` checks that in every state of the model,
over one height. Against liars who keep changing without limit no step helps, since a key that was once taken can sign for ever. That needs new keys.

**Independent attack.** The argument holds, with one assumption that it does not state: that C can still sign for that height when it turns. Keys that are
erased as heights pass (forward-secure signatures) escape it. But a wiped node must get its keys back from somewhere that a liar on that machine cannot reach, so
that needs a new scheme and an operator's act at every repair. It has not been tried.

That no client could see the fork was **false**, and the model missed it by having one height. E votes to finalize the rival's chain, and does not see that succeed. C then shows it
the finalization of B. E signs B's header, which with C's and D's shares is a certificate. E loses power before that is synced, and goes on to certify the other chain.
`wipes::nor_does_it_get_one_from_a_node_that_has_yet_to_see_the_rival_finalized` did just that.

Now a node ignores a quorum to finalize a block whose rival it knows to be notarized (F2). Within the fault assumption no such quorum exists, so this costs nothing. Beyond it, A was repaired only
because a quorum voted to finalize the rival's chain. Each of those had synced that chain first, and f + 1 of them stay honest, which leaves no quorum for B's header. This rule is
in consensus and not in the signer, so it rests on that argument and the story, and not on the model.
