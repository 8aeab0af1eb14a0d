# Three ways in which a client said something false

**Partly replaced:** f + 1 replicas' say over the time is now [asking the subnet](time-call.md).

Every proof that the clients accepted was true. A review found that they still drew false conclusions, in three ways.

## One outcome for two calls

A gateway answered a script's read of its nonce with a proof that was a second old. The script signed the same bytes as in its last run,
and took that run's outcome for its own: in 9 of 30 trials it reported two calls, and one had run. An id named the bytes, and not the intention.

| Option | |
|---|---|
| Read the nonce from several sources | A proof may honestly be 2 s old, so this only narrows the gap |
| Accept an outcome only above the height of that read | The liar chooses that height |
| Put a salt in the arguments | Every cell would have to know of it |
| **A salt in the call, flagged by the top bit of the method's length** | Chosen. That length was at most 64, so every old call reads as before. It costs 8 bytes a call |

The Rust client counts up from a random start, so that a simulation can fix the start. The second call now ends as *unknown*, because its nonce is used.

## An old state shown as current

Two gateways that replayed could overrule a trusted time, because the client wanted a way past a wrong time or a stalled subnet.
It had only two things to say, an answer or none. It now has a third: the newest answer, **marked as stale**. So it needs nobody's
permission to go on, and only f + 1 replicas, of which one is honest, move its estimate back. Asking them at once would send a crowd to the replicas in
every stall, so a client with a wrong time now sees stale marks for minutes. A client with no trusted time can still be misled by two gateways.

## A rejection of a call that ran

A gateway passed on any rejection that two replicas gave, so four liars made it say `BadSignature` to 117 of 6,500 good calls, and the Rust
client said that those could never run. Now **what a client can check, it takes on nobody's word**: it verifies the signature and the network itself.
Other lasting rejections need f + 1, which costs a bad call five replicas' time and not two.

A rejection names only a call's id, so a stranger's copy with an expired pass got the real sender rejected. A tag on each call would have
changed the wire. Instead, once two requests with one id and different passes have been under way together, a rejection that could depend
on the pass counts as silence for both. If both passes are bad, they then wait for their timeout.

## Limits on a read

The same trick as the salt's gave ranges their limits: the top bit of a length that could never be so large. The alternative was two new
requests. A limit inside the range passes through every queue, cache and check that already carries ranges, and none of them changed.
A height that is being read is renewed, for 2 minutes at most. Only 16 may outlive their first 10 s, because each keeps old nodes of the
trie, so someone who keeps 16 alive can make others' reads of over 10 s fail.
