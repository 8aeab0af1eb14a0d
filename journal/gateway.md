# Gateways

## The problem

The on-sale's driver sent two million users down a few shared sockets. Real buyers each have a connection of their own. A
node holds 4,096, and a request that comes alone costs it four to seven times as much as one in a full frame, before TLS.

## What we chose

A gateway is the node's API server in front of the Rust client. Both existed, so the new code is only what lies between:
budgets, signature checks, shared reads, cut-down proofs and fanned-out subscriptions.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Threads | one a process | Many: a process may have only so many open files, so there are many processes anyway, and one thread needs no locks |
| A gateway in front of another | the same dispatcher, with gateways as its sources | A plain forwarder: it would need its own retries, hedges and failover |
| Which replicas | f + 1 at a time, and one is replaced every 10 s | Fewer: all of them could be faulty, and then no answer shows that the subnet works, so the hedge waits four times as long |
| A forged call | rejected, and it holds its share of the budget for a second | Closing the socket: other users may share it |
| Where signatures are checked | in every gateway | Only in the last: a call's id leaves out its signature, so a rejection of a forgery would reach those who wait for the real call |
| Rejections | passed on once two replicas agree | Retrying as a client does: a bot sends once, and the gateway would multiply its load |
| A subscriber's first update | a read | The feed's newest proof: it may be 2 s old, or below the height that the subscriber has seen |

## A stranger must not discredit honest replicas

The dispatcher was written for a client that trusts its own requests. A gateway's come from anyone.

- Every rejection was a strike against the replica. Calls to a cell that does not exist would have had all honest replicas
  doubted. Now a rejection that blames the request counts only if another replica then answers it.
- A read names a least height. One that names a height in the future makes every replica say `Stale`. So a gateway never
  asks for a height that it has not seen, and gives that reader `Stale` itself.
- A page with few entries was a lie, and its replica was ignored for 5 s. But deep keys fill an honest witness with
  branches. We first judged a page by the size of its witness instead. A liar can pad one, though, and a reader could no
  longer rely on any range but the first. Now replicas never break off before 16 KiB of entries, and the rule is as it was.

Calls with early nonces still cost an honest replica strikes, since it is silent about them. When hardly any replica is
trusted the dispatcher uses all, so this can take away a gateway's scores, and cannot take away its replicas.
