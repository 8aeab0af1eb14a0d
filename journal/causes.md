# A payment's key comes from its cause

**Replaced by** [named payments](named-payments.md). Its code is in commit 27322396.

**The problem.** A restore from a backup makes calls and timers run again after their money has moved. An outbox's id had the time in it, so the second run got a new idempotency key ([bug 2005](bugs/bug-2005-a-restore-charged-one-tap-twice.md)).
The opposite harm is as bad: if another payment gets a lost one's key, the provider repeats its "paid" and takes nothing ([bug 2100](bugs/bug-2100-a-new-order-got-a-lost-orders-key.md)).

**The decision.** Each chain has a cause, and an id is a hash of that and a purpose, plus a count (rules `messages.cause` and `messages.ids`). Only the chosen options were built. The others were judged by cases, not measured.

## Where the key lives

| Option | Verdict |
|---|---|
| Ids go on rising, and a row beside each entry has the key | The plan at first. The post has the `id`, so a second run would send the same key with another body, which a careful provider refuses ([bug 1785](bugs/bug-1785-a-repeat-with-another-body.md)). A webhook that goes by `id` would still act twice. It also needs a second map, a second read by the bridge, and rules for upgrades |
| The host notices old modules' ids as they are written | It would help deployed modules, but guesses at every `put` |
| A longer invocation, with the cause in it | Deployed modules find their input at offset 104 |
| **The id is the hash, from a new import** | Chosen. The bridge, exports and waiting entries need no change, and a module that does not push does not import it. Ids no longer rise, so a backlog is posted in no order, and under lasting overload the highest ids wait longest |

## What tells two entries of one cause apart

| A second run | By position | By contents | **By position, and by contents after a walk or a draw** |
|---|---|---|---|
| an order has another number | right | charged twice | right |
| a customer's timer, or a send to a payments cell, has another number or time | right | charged twice | right |
| a sweep over a map meets other rows | wrong customers | right | right |
| a lost draw picks another winner | wrong customer | right | right |
| a row that is read by its key names someone else | wrong customer | right | wrong customer |
| a sweep's entries have a counter | wrong customers | charged twice | charged twice |
| a handler adds up a basket by a walk, and its entry has a counter | right | charged twice | charged twice |
| another tick of a sweep meets the customer | charged twice | charged twice | charged twice |

We also weighed going by position in a client's own call and by contents elsewhere. That fails the second row, which is how the manual says to share an outbox, and a sweep that a client calls.
Leaving integers out of the contents fails for customers that are numbers and for references that are text. Going by contents only from a handler's second entry gives a sweep's first row both harms.

**No rule can be right in every row.** Take a timer that pushes `(7, 500)` in one run and `(8, 500)` in the other. In one cell the first field is an order's number, and the keys must be equal. In another it is a customer, and they must differ.
Both cells can make the same reads and writes, so only their author knows. Hence `push_as`, whose id comes from a name alone, and which is right in all eight rows. The auction house uses it.
Where the default gives another payment a known key, the webhook can see it, and the manual's example refuses. A second charge it cannot see. [SECURITY.md](../SECURITY.md#limits) has the assumption.

## Steps of one chain

A chain may visit a cell twice, so the cause alone is not enough. A count of hops would cost a byte, but a retry after `Busy` would change it. So a chain carries a label for each id that it has made, and each purpose is counted alone.
Past 16 labels the cause is hashed and counting begins again, which bounds the message. A member's `init` goes by the member's name, since its number differs when other creations were lost.

## What follows an acknowledgement

Our first version passed every test and missed this. A handler that hears "charged" often pushes the next thing, such as a payout. After a restore the bridge posts the charge again and signs a new acknowledgement, which is a new cause.
The bridge cannot repeat the call, since its nonce differs and there may be several bridges. So `take` makes the entry the cause, together with the handler's name, or a `cancel` that takes it in the second run would get the payout's key.
A cell can so repeat a cause at will, and needs the same substitute as an import, for its calls and its answers.

## What version 15 stored

A timer's row has no cause, but its key is unique and is in the backup. A message in an inbox, a stream or a queue has none either. Its `seq` is unique but not repeated, and its bytes are repeated but not unique.
So it is named by its bytes and a count of its equals, which leaves one row of about 26 bytes for each message that was under way at the upgrade. A migration could not have done it, since other subnets' streams are certified.

## Imports

An export carries each timer's cause, so a timer that fires on both networks pays once. But an owner can write any export, and two timers with one cause could order twice at another tenant's shop and be charged once.
We saw that only after writing the import. Dropping the causes would have ended it, and charged twice after each move from an older state. So an imported cause has a substitute, made by the platform, which takes its place at the tenant's edge.
A payment that another tenant makes for such a timer therefore has another key on the new network.

## Cost, counted in the code

| | Bytes in messages and rows | Hashes |
|---|---|---|
| A hold, or a buy | 0. Neither sends nor sets a timer, and the cause is the call's id, which the stack had already | 0. Each step copies that and its handler's name |
| A send, a timer or a member's creation | 17, or 33 if it comes of an import | 1, or 2 |
| The rest of a chain after one of those, or after a push | 8 for each, and 4 or 21 once | 0 |
| A push | 0 | 1, and a read |
| A `take` | 16 more in what follows it | 2 |

A message in memory has one more pointer. Gatehouse's event cell does not call `push`, and gains only the import for `take`.

**Tests.** `causes::` in the kit, for each way that a cell can come to push, and in execution, for version 15's rows and for imports.
