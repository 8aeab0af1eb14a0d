# Quotas that never wait

**Partly replaced:** calls now wait for room, and the bound on overdrafts is now [overdrafts that slow down](overdrafts-that-slow-down.md).

**The problem.** When a subnet slows, messages for it must not pile up without end, nor hold up messages for others. Yet a
purchase that has taken the money must be able to finish. The options here were reasoned about. Only the chosen one was
built, and it is tested at quotas of one to four calls, alone and together with full inboxes, full storage and blocks of
one message (`crates/execution/tests/execution/quotas.rs`, `hostile.rs`).

## A later step without room

| Option | Why not |
|---|---|
| Refuse it | The wallet has taken the money. Every tenant would need a retry loop, and the retry can be refused too |
| Make it wait, holding up its pair of cells | It waits in the state, so it takes the very memory that the quota was to bound. It also holds room while it waits for room, which is what a deadlock is made of |
| Reserve room along the whole chain at the start | Nobody knows the chain until it has run |
| **Let it overdraw** | Chosen. The step replaces the message that it ran on, so the number of messages in the world does not change |

Overdrawing alone is not bounded. A gift goes to a fast subnet and then to a slow one; its first room is given back,
another gift starts, and the slow stream grows for ever. Hence the backstop (rule Q4).

The backstop was first to be a limit on a tenant's *total* of unanswered calls. But any fixed total is either reached by a
few slow subnets that are each within their quota, making calls to healthy ones busy, or is 76 quotas and bounds nothing.
It counts only the part that is *over* quota, so first steps alone can never trip it.

Calls to subnets that do not exist are counted against the cell's own. Otherwise a cell would have 65,536 quotas.

## Storage

An answer handler that fails for want of storage loses accepted work just as surely. So later steps may overdraw there too.
That alone fails in the same way: a first step that stores nothing is never refused, so its answers eat the whole overdraft
and then start to fail. New chains therefore stop when half of it is gone. A handler can still fail if the chains then under
way store more than the other half (2 GiB at the default quota).

## What is left

- Quotas count calls, not bytes. At the default, 48,000 calls of 16 KiB towards a dead subnet are 750 MiB of state. Postage
  slows that, and the trie keeps cold leaves on disk, but an operator should give an untrusted tenant less.
- A stream is one queue for all tenants. Postage bounds what a greedy one adds to it in a block, but others' messages do
  wait behind that. At first the bound was too loose: see [fairness](fairness.md).
- A chain through a healthy subnet to a slow one holds its room towards the healthy one. Giving it back early would take a
  message of its own, and would end the bound on live chains.

## Why the rules are enough

**Why circles of calls cannot deadlock.** Nothing holds room while it waits for room: a first step holds none, and later steps and slices need none. A chain waits only for its stream, which moves whenever both subnets do; for gas, of which every cell gets a turn;
or, if paced or held, for time to pass. The one exception came with [bug 706](bugs/bug-706-outage-fails-a-cells-call.md): a cell's call waits for room, and has free turns. So does a callback: [bug 1760](bugs/bug-1760-callbacks-deadlock.md) has the invariant for both, and [overdrafts that slow down](overdrafts-that-slow-down.md) the bound on what they add.

**Why memory is bounded.** A live chain is one bounded message, and one unanswered call of its first cell, whose later steps only move that count between subnets. So a tenant's chains are at most its quota for each subnet, plus its overdraft.
Waiting calls are at most `quota.trial`'s bound, plus those that were then in inboxes.
