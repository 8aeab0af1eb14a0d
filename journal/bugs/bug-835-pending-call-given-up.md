# Bug 835: a pending call became 502 for good, though it finished

**Found by** the tester of moves and the bridge. The callee's subnet was down for over 90 s. The key got 202, and then 502, even once the payee had the money.

**Cause.** Each send began afresh. Once the replicas had pruned the outcome `Accepted` they said `NonceUsed`, which the bridge took as final.

**Fix.** The open call's row records that it was accepted, before any 202 is given. No rejection then ends it, and it is asked for every 2 s. That alone would say 202 for ever of a call whose verdict came and was pruned while the bridge was stopped. So it ends as 502 once a certified state has shown the cell idle, and the replicas still have no verdict 15 s later.

**Test:** `bridge::calls::a_pending_call_outlasts_a_restart_and_the_replicas_memory_of_accepting_it`, which takes 100 s since the lifetime is a constant of the protocol.

**Cost.** A field in the store. A call whose verdict was missed stays 202 for as long as its cell is never seen idle.

## A missed verdict in a busy cell

This is still open, and `a_call_whose_verdict_was_missed_ends_though_its_cell_is_never_idle` is expected to fail. A call in progress takes no state: its return stack is in a message that may be on any subnet, and its cell has only a count.
So a bridge that was away for 90 s cannot tell this call from the one in the test above, which must go on waiting.

| Option, none built | Why not |
|---|---|
| End it as 502 after such an absence, or after a time limit | That is the first bug again |
| Search every subnet's queues and streams for its return stack | It needs a consistent cut of all subnets and tenants, and the subnet that keeps the cell busy is often down |
| Keep a forwarded call's verdict until its client has fetched it | Clients that never return would fill the state |

## It no longer promises what it cannot know

A tester showed the 202, "will finish", 160 s after the call had ended. The options above miss one: answer 504, `unknown`, and go on asking, which is true of both calls.

The store now has, for each accepted call, the block time until which the bridge has kept asking. It moves on with each answer, unless over 75 s of block time have passed since the last. The answer is 202 only while it moves. Block time is used, since a paused process or a restart cannot hide it.

**Tests.** Both of those above. The first now also lets the replicas forget the call while the bridge runs, and it expects 504 after the absence, where it expected 202.

**Cost.** The time is written with the store's next commit, about every 2 s while a call is pending. After an outage of the cell's own subnet of over 75 s, or with a `--timeout` that long, a call that will finish gets 504.
