# Asking the subnet for the time

**Current.**

**The problem.** A certificate says that a state was true, and not that it is recent. Five mechanisms guessed its age, and each had an open bug:

| Who | Guessed from | Bug |
|---|---|---|
| A Rust pool | the youngest proof that it had seen, set back by any f + 1 replicas | [463](bugs/bug-463-leavers-hide-the-newcomers.md): any number of leavers may lie |
| `tess` | the machine's date, to warn and to hear more replicas | 463: the date may be wrong |
| A gateway | the youngest proof of the last minute | [27](bugs/bug-27-old-states.md): that one has an age too |
| An export | the machine's date, and a barrier if it had the owner's key | [810](bugs/bug-810-export-misses-saved-calls.md) |
| A restarted client | the heights in its store | [1164](bugs/bug-1164-a-full-store-let-reads-go-back.md) |

To a client whose date is an hour behind, a replay of that hour is the hour itself. So no rule about clocks or about who agrees can end these. The proof must depend on something that the client has just made up.

## Options

The bound to meet: two million phones wake at once, or a subnet stalls and all of them doubt their time.

| Option | Calls in the chain for 2 million clients | Verdict |
|---|---|---|
| Each client signs a call with a published key, which takes no nonce | 2 million, or 33 s of a whole on-sale's calls | It changes no format. But a cap on its rate is a lottery that a flood wins, each costs f + 2 signature checks, and a copy could get a second outcome |
| The gateway makes that call, and its clients share the answer | 1 a minute for each gateway | Its clients must then trust the gateway |
| Ask 2f + 1 replicas to sign the salt | none | Leavers can, and a client behind a gateway does not know today's members |
| **Hash the salts into a tree at each server, as Roughtime does** | at most 10 a second for each node | Chosen. It needs one new request and one new response |

Only the last was built, so the others' figures are arithmetic. A request costs a server two hashes and one response of about the size of a small read's. A tree takes 1,024 salts, so a gateway answers 10,240 a second for each subnet, and 64 gateways answer
two million in about 3 s. The salts wait in a queue of their own, whose largest address loses one when it is full. So a flood takes no permit from a call or a read, and must come from over 1,000 addresses, each 100 ms, before an honest client loses a place. That client then tries again.

**Where the root goes.** As an outcome it would have needed rules for repeats and for pruning, and would have shown up in every audit of outcomes. A field of the batch would have changed the log's format. So it is an ordinary signed call in the batch, which routing turns
into a row of its author's, one of 256. The state is then bounded whatever a liar does, and a liar cannot overwrite another's root. Clients do not know the key: any entry with that value will do, since a state that holds it is newer than the salt however it got there.

A peer's time call must not count in admission. It would have made the operator's tenant active, and so cut every other tenant's fair share under overload.

## What a client makes of the answer

The answer's time T lies between the drawing of the salt and the answer's coming. Counted from the drawing, it is an upper bound on the present, so a source that holds the answer back only makes states look older. Every certificate gives a lower bound.

- **A second of slack.** An idle subnet certifies every 1.5 s, and the window is 2 s. Over long distances a salt takes some 300 ms to reach a block, and certifying takes as long, so the strict bound would have marked idle subnets as stale. A pool therefore takes a second off it. A gateway does not, since its limit is 5 s.
- **The best answer is kept,** with an allowance of 0.05% for drift. Letting it expire was the first plan. But an answer during an overload is late, and a gateway would then have refused reads at the peak.
- **Reads wait, and are not sent beside the request.** It costs one more round trip, once. In return the answer's height is their floor, so no read is older than its pool, and not merely fresh to within 2 s. That ends 1164 in Rust.
- **Without an answer a read fails.** The first plan was to mark it as stale. But `tess` has dozens of reads of managers, names and orders that cannot carry a mark, and all allow any age. So those wait too. Only a nonce's read does not, so that a call never waits, and the operator can suspend a tenant while all replicas lag.

## Wrong guesses

- A subscription's own clock looked redundant, and was deleted. Two tests failed: with every replica 2 s away, each update is stale, so the subscription moved for ever. It is back, and decides only whether to move.
- Waits of 10 s at a gateway and 20 s at a node seemed ample. But a subnet whose messages take 2 s must still take `tess call`, so both are now as long as a call's.
- The liars of `old_states.rs` passed the new request on, so every command saw past them, and three tests no longer reached the guards that they test. Those liars now forge the time with the nodes' keys.
- The first test of replays passed with the fix taken out. All commands shared one tape, and its newest certificate ruled out the older reads. With a tape for each, all six commands show the old state without the fix.

`tess_client::solo` is unchanged. It cannot be made without a trusted time, takes a stale answer for none, and has no store. The on-sale's pools trust the machine's date as its buyers do, so no read of a sale waits.

**Cost.** A pool's first read of each subnet waits for one block. A pool that asks replicas makes one request a minute for each subnet in use, in place of a guess by the date. On a subnet whose messages take 2 s that wait is about 20 s for each command: the test of [bug 94](bugs/bug-94-old-states-on-slow-subnets.md), with seven commands, took 210 s on a crowded machine. [Bug 3051](bugs/bug-3051-a-gateway-never-learned-the-time.md) has timings against version 15.
