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
| 2f + 1 peers that signed others | Sound against liars, but a subnet that split eight to five could never go on by itself |
| **More than f peers that passed the height without signing that header** | Chosen. It is the threshold of `headers.wrong` |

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

A liar can deny what it signed, and a node with a rewound disk does so in good faith. With n - f nodes replaying wrongly, and enough others that never signed, that frees them. A wiped node is not bound at all.
If all nodes replay wrongly from older checkpoints, and one has a checkpoint past the slip, they fetch its snapshot. At first nothing made sure of that ([bug 1323](bugs/bug-1323-disowned-nodes-never-fetch.md)).

## A damaged log denies nothing that it may have lost

At first a node spoke for every height between its log's first and last header, though the log had reported holes. `a_node_with_a_damaged_log_does_not_deny_what_it_may_have_signed` showed another past being certified that way.
Such a node now denies a header only if it holds another for that height, or the height is of its present life. So a wrong node in a bare quorum may stay bound if a second node's log is damaged, which is more than f faults.

## Why a liar cannot be ruled out

A node signed H, and its replay gives another header. Of its peers, 2f deny H and compute the same as it does now. The other f are silent.

- In one run it had flipped a bit, and f nodes are dead. It must go on, or one mended node stops a bare quorum for good (`a_node_that_signed_wrong_headers_is_freed_though_the_quorum_needs_it`).
- In the other, it certified H with the f silent nodes and f liars, and only a liar saw the certificate and gave it to a client. The liars now deny H. The last f never signed it, and replay as wrongly as this node. It must stay bound.

Its disk and its messages are the same in both, so any rule fails in one. A rewound disk is a liar in good faith: it looks like a node that stopped before it signed.
Demanding 2f + 1 denials would choose the other way. We keep this one, since the second run needs liars and a fault of determinism on more than f honest nodes, and the first only dead nodes and one flipped bit.
We then built the other rule. It ends that case, and breaks nine of the 18 other stories of wrong states that we played: six in which a bare quorum mends one node, five nodes that miscompute alike,
and both splits that an operator's restart ends. Each of those would need `headers.disowned`, which gives up the same safety by hand, and [bug 3661](bugs/bug-3661-a-wrong-state-in-a-bare-quorum.md) could not be fixed. So it is not in.
`a_liar_frees_no_node_that_replays_wrongly` is expected to fail. There two nodes are bound and two deny, which looks just like a subnet that had split two to two.

### Why no narrower rule helps

The two runs leave the node the same disk and the same messages, so more evidence is the only way out. These were weighed, by reasoning, against a second pair of runs.

| The node is freed only if | Why the runs still look alike |
|---|---|
| the deniers have *signed* the rival header | The last f replay wrongly and were never bound, so they sign it. So do the liars |
| the deniers signed the rival before the node's restart | The liars choose when the node sees their shares, and the last f can have executed the block late, by the wrong rules |
| it found its mistake in the life in which it signed | A restart between the flipped bit and the repair would then stop a bare quorum for good, and restarting is how an operator ends a dispute |
| the build is the same as when it signed | [Bug 701](bugs/bug-701-restart-after-a-wide-turn.md), the only wrong replay that we have seen, had one build |
| certificates needed more than n - f logs | Nothing would be certified with f nodes down |

So a rule keeps one of two things. Either a node whose state is wrong repairs it, and the subnet goes on without an operator once n - f nodes are sound (P48), or no reply changes though execution is not deterministic *and* a node lies.
The first is promised, and the second is outside [the assumptions](../SECURITY.md#limits).
