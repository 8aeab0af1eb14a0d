# Comparing a restored subnet with its peers

*Current.*

**The problem.** A restored subnet obeyed the keys and settings of its backup from its first block. `tess realign` copied a list of things from the peers, and each round of tests found one that the list lacked:
a removed creator (3600), a family that was deleted (4019), a second restored peer (4033), an old admission (1260), and every retired owner. It exited with 0 each time.

**The decision.** The default is turned round. While a restore is suspected, a manager runs only the methods on a short list, so a method that is added later is closed. `realign` compares whole rows with every peer, takes absence for a difference, and closes what differs before it opens the rest.

## The options

| Question | Option | Verdict |
|---|---|---|
| What does a closed manager do with a call? | Fail it | A wiped node or a liar raises the suspicion for some blocks, so deploys would fail at random on a sound subnet |
| | Make it wait | `realign` is sent by the same key as `admit`, and would wait behind it for ever |
| | Wait, and fail after 10 s | Built first. With rounds of 2 s, a sound subnet of 13 failed 4 calls of 11 after a pause ([4264](bugs/bug-4262-three-faults-of-the-gate.md)) |
| | **Wait until over f makers have vouched or doubted, and fail if they doubt** | Chosen. It needs no timer. A sound subnet shows only a delay, and a restored one says at once what to do |
| How do the owners come back? | They submit their lost orders, which pass the gate | The first design. But the thief of a retired key can submit another order of that number first, which parts the chain for good. And an heir who never had the old key cannot call the manager at all |
| | Take the owners that a peer proves | The delegate could then carry a thief's handovers from a subnet that had missed the true one to a sound subnet |
| | **The same, if the peer also proves that our owners gave the tenant away** | Chosen. Each handover leaves a hash of the keys that gave it. A recovery is never learnt, since it may have been vetoed here |
| Who opens a family? | The owner's `set_family` | An old order that is submitted again would open it with other lists |
| | **Only a later `realign`** | Chosen. One place decides |
| What if a peer is gone for good? | A flag of `realign` | The delegate of the backup may be the thief, and could use it |
| | **An order, `give-up`** | Chosen. The census skips that subnet too |
| How does a client know of two cells? | It waits for every subnet | One subnet that is down would stop all searches |
| | Only by the closed row | Nothing is closed until the operator has run `realign` |
| | **Both: it waits 1 s for all, and without limit if the row says so** | Chosen |

The governors' orders pass the gate, since `realign` needs the delegate and the subnets that they name. So k retired governors can still act on a restored subnet until it has their retirement. Holding their orders for a peer's proof would leave a subnet whose peers are gone with no key that can open it.

## What was wrong on the way

- The first gate also let a request create a member whose name had been deleted here, since that cannot make a second cell. A removed creator could use that. It now waits too, and so does a deletion.
- A restored subnet answered a peer's `query_tenant` with the owners of its backup, and so would have spread them. That waits too.
- A managing call did not fail if a cell's request was ahead of it in the manager's line, since only a line's first is looked at. `realign` could have waited behind it for ever. An older test on real processes showed that.
- Deleting the second of two cells did not mend a name. See [bug 4003](bugs/bug-4003-a-copied-folder-gave-a-name-two-cells.md).

## The tests

`comparing.rs`, in the tests of execution, calls every method that the protocol names on a restored subnet, and compares the set that runs with a list. Its seeded story restores two subnets of three from any backup, among handovers, changes of lists and creators, deleted families, retired keys and removed creators.
It uses the command's own comparison, and mends what that names. `realigning.rs` plays each way out on real processes.

## The cost

- Three new kinds of row, one new task, and three new methods. Blocks, headers and slices are unchanged.
- A managing call waits while the suspicion lasts, which after a restart is until over f makers have made a block.
- A request for a member reads one more row, and so does a client's search.
- After a restore, even a lone subnet needs `tess realign` before anyone can deploy.
