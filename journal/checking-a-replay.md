# Checking a replay against what was signed

**Current.**

## The problem

A client holds a certificate as soon as n - f shares meet on one node. No disk held any trace of that until the next checkpoint, up to a minute later. After a restart of all nodes, each
executed those blocks again, compared the result with nothing, and signed the next height. So any slip of determinism rewrote the past in silence. [Bug 700](bugs/bug-700-replay-reverses-a-call.md) was one.

## What to keep on disk

| Option | Verdict |
|---|---|
| Log each certificate, and let the next vote's sync cover it | Not built. It is free, but leaves the last blocks open, and those are the ones with replies in flight |
| Sync the certificate before answering | Not built. It costs the same sync, yet only the answering node holds it, and that may be the one that stays down. An endorsement needs no certificate at all |
| Hold the share back until the next vote's sync | Not built. It adds no sync, but up to half a round to each call, and a whole idle round to the last |
| Put an earlier root in each block, as CometBFT does | Not built. Consensus would wait for execution, and the newest certificate would still be uncovered |
| **Sync each header before any signature on it leaves** | Chosen. n - f logs hold every certified or endorsed header. A node signs first and holds the signatures back, and does not count its own either |

## What a node does when it differs

Exiting, or a halt that only an operator clears, was [rejected before](disagreement.md), and for the same reasons. So a contradicted node goes on executing and voting, and signs no header. It needs no rule against serving:
it serves only under a certificate, and a certificate of its new state frees it.

We first meant it to be silent. But when five of 13 restart on a wrong build, the other eight would then see no dissent and raise no alarm. So it sends its headers unsigned, in the message that already compared a stop's header.
That also lets `headers.wrong` repair it, with no new path. It closed an older hole too: a node that had fetched the state and still contradicted a certificate went on *signing*, so that its peers could see why they had stopped.

## When the old header was the wrong one

This was the hard part. A node that flips a bit signs a wrong header, repairs itself, and then contradicts what it signed. In a bare quorum no certificate can come to free it.

| Evidence that frees it | Verdict |
|---|---|
| Only a later certificate | One flipped bit stops a bare quorum for good |
| The rival shares that it saw | They are lost at a restart, which is just how an operator ends a dispute |
| Peers' logs, for the first contradicted height | Unsound. A later header on the same wrong state may have been certified, so each needs its own evidence |
| More than f peers that passed the height without signing that header | Chosen at first, as the threshold of `headers.wrong`. One liar defeats it |
| **More than 2f such peers** | Chosen since version 20, [with a rule that keeps a bare quorum from needing them](#ruling-the-liar-out) |

"Did not sign" must not be confused with "does not remember". A wiped node beside one that lagged would be f + 1, and wiping a node is what a worried operator tries first. So a peer speaks only for heights between the first and the last
header that its own log has held. Below its highest certificate it has dropped its headers, and sends that certificate instead.

## The rest of the node

- **Trimming.** A header is logged at its height, and the log is pruned only below a durable checkpoint, whose certificate then binds.
- **Snapshots and repairs.** Each adoption clears what was contradicted, and the following blocks are compared again. The highest certificate outlasts a repair, since a refetched snapshot may be older.
- **Skip blocks.** A replay passes over long runs of them, but now stops at each one that it signed.
- **Epochs.** Headers name no epoch, so they bind across a handover. A contradicted node chooses no header for a stop.
- **Upgrades and restores** begin with no log, so nothing binds. An upgrade's checkpoint is of the last signed block. A restore gives up later calls by the operator's decision.

## The override

A setting in node.toml would be left there, and switch the check off for ever. So it is a file that names a logged height, and it covers nothing that is signed afterwards.

## Cost and limits

A round has three syncs where it had two, and a call waits for one more. The log has one worker, so that sync may also queue behind a vote's, or delay one. Slow disks therefore share it with a vote ([bug 1324](bugs/bug-1324-header-sync-on-slow-disks.md)).

A wiped node is not bound at all, and counts among the f.
If all nodes replay wrongly from older checkpoints, and one has a checkpoint past the slip, they fetch its snapshot. At first nothing made sure of that ([bug 1323](bugs/bug-1323-disowned-nodes-never-fetch.md)).

## A damaged log denies nothing that it may have lost

At first a node spoke for every height between its log's first and last header, though the log had reported holes. `a_node_with_a_damaged_log_does_not_deny_what_it_may_have_signed` showed another past being certified that way.
Such a node now denies a header only if it holds another for that height, or the height is of its present life. So a wrong node in a bare quorum may stay bound if a second node's log is damaged, which is more than f faults.

## Why more than f denials were not enough

A node signed H, and its replay gives another header. Of its peers, 2f deny H and compute the same as it does now. The other f are silent.

- In one run it had flipped a bit, and f nodes are dead. It should go on, or one mended node stops a bare quorum.
- In the other, it certified H with the f silent nodes and f liars, and only a liar saw the certificate and gave it to a client. The liars now deny H. The last f never signed it, and replay as wrongly as this node. It must stay bound.

Its disk and its messages are the same in both, so any rule for *freeing* it fails in one. A rewound disk is a liar in good faith. For three versions we served the first run, and listed the second as a wrong answer that could not be fixed.
Demanding 2f + 1 denials, and nothing else, was built once. It broke nine of the 18 stories of wrong states, among them all six in which a bare quorum mends one node. These narrower rules were weighed by reasoning.

| The node is freed only if | Why the runs still look alike |
|---|---|
| the deniers have *signed* the rival header | The last f replay wrongly and were never bound, so they sign it. So do the liars |
| the deniers signed the rival before the node's restart | The liars choose when the node sees their shares, and the last f can have executed the block late, by the wrong rules |
| it found its mistake in the life in which it signed | A repair executes the block again too, and can go as wrong as a replay |
| the build is the same as when it signed | [Bug 701](bugs/bug-701-restart-after-a-wide-turn.md), the only wrong replay that we have seen, had one build |
| certificates needed more than n - f logs | Nothing would be certified with f nodes down |

## Ruling the liar out

Every one of those looks for evidence *after* the signature. The argument takes for granted that the node in the first run has signed its flipped bit, and it need not have. So the threshold is now 2f + 1, which alone gives safety:
f + 1 of the deniers are truthful, so at most n - f - 1 nodes have signed. Rule `headers.compared` then keeps the first run from arising. A node that the quorum may need signs only what f peers have computed too.

| Who compares before signing | A calm subnet of 13 | With four nodes down | A flipped bit needs the operator |
|---|---|---|---|
| Nobody | Under 53 messages a round for a node. Holds take 7.0 trips at the median | A call takes 139 ms at the median | whenever the quorum is bare |
| Everybody | 62 messages, and 8.1 trips | as below | never |
| **A node that is not spare** | as for nobody, but for the first three heights after a start | 154 ms | only if the last of f nodes stops between its vote for that block and its share, or f lie |

The figures are the simulator's, at a round trip of 30 ms. The second row would put a trip on every call of the main job, for a fault that has never been seen. The threshold is f peers, and not a quorum: the sound nodes of a bare quorum then still sign, which `headers.wrong` needs to tell the wrong one to fetch the state.

What counts as *spare* took four tries.

| A peer counted if | What went wrong |
|---|---|
| it had signed one of our last three headers | Peers that were only 170 ms late made five nodes compare. In `liars_who_claim_to_be_slow_turn_no_call_away` a call took 1.15 s, for 0.5 |
| it had signed our last certified header, or the one before | The same. It also showed [bug 4701](bugs/bug-4701-a-burst-of-certificates.md) |
| an agreeing share of its had *arrived* since then | That story's waits were as before in four seeds of six, and 0.9 s in two. But a peer that had died still counted for two heights, which is 3 s in an idle subnet. With a quarter of all faults being wrong states, 4 seeds of 222 stopped |
| **that, and it has voted in the newest finalized round** | Those four seeds pass without the operator, and no seed of about 120 stopped. With no comparison, 7 seeds of 24 needed the operator |

A node that comes back from a snapshot has kept none of the shares that it then waits for. So `that_subnet_answers_within_5_s_if_the_node_was_away_for_60_s` took 5.4 s, for 4.9. A node that has signed a height now answers a peer's unsigned header with its own, once.

## What no rule can have

The two runs above still look alike, so the first now waits. These cases need one of the absent nodes to return, or [the operator](../docs/operate/repairs.md#a-node-that-stays-bound):

- A node signs a wrong header while it is spare, and f others stop before they have signed that height, or before any certificate of it has reached a disk or that node. All but one of those may have been down for long.
- Over f nodes sign the same wrong header, as in a split of five to eight. With f liars that header could have a certificate. A lasting split needed the operator before too, but only for a restart, and a passing one needed none.
- f liars repeat a node's wrong header, or only look sound until it is signed, and then refuse to sign or deny ([bug 4860](bugs/bug-4860-liars-keep-a-mended-node-bound.md)).

The way out is the old file, `disown-headers-through-H`. It would be dangerous on a node whose *replay* is wrong, so the manual allows it here only on a node that has logged over f denials. That is the old rule, with a person who vouches that nobody lies.

At first the manual went straight from that log line to the file. But the nodes of bug 700's own story log it too, so an operator who trusted the peers would have reversed the saved call, though the old build would have kept it.
The steps that lose nothing now come first whatever the log says, and `the_old_build_frees_nodes_whose_headers_a_liar_denies` takes them in that story.
