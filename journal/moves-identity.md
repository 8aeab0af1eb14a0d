# What a tenant keeps when it moves

**Current.**

**The problem.** Outboxes' keys, the bridge's store, buyers' keys and passkeys were all named by the present network. A move changed every one, so cards were
charged twice and accounts vanished (bugs 805, 813, 814 and 817). Calls must go on naming the present network, or old ones could run again. And no fix may
change the key of an entry that is open when a bridge is upgraded. None of these options was measured: they differ in what they get wrong, not in speed.

## The network in a key

| Option | Verdict |
|---|---|
| Leave the network out | Changes every open entry's key at the upgrade |
| A setting of the bridge | Whoever forgets it charges twice |
| Refuse to export with open entries | The platform does not know outboxes, and a suspended tenant could never empty one |
| Record one origin for the tenant | Needs an answer for a subnet that admits the tenant later, and says nothing of kept answers |
| **Record, on each subnet, every network left and its export's height** | Chosen. A bridge needs only its cell's own subnet, and no row means the present network |

## The bridge's kept answers

| Option | Verdict |
|---|---|
| One store for the key, whatever the network | Answers 200 on an unrelated network, for an order that is not there |
| The store under the origin's id | A bridge must start while its subnet is down, and may call several tenants. It would also answer 200 for calls that ran after the export |
| Refuse to start beside another store | Safe, but the operator's only way on is to drop the keys |
| **One store for each network, and look in the others** | Chosen. The lineage is read only for a key that is found, and the height tells what was carried. No store is migrated |

## A generation in the outbox's name (bug 839)

Version 13 hashed the name as the settings spelt it. Nothing on the chain says which spelling an open entry was posted under.

| Option | Verdict |
|---|---|
| Drop the generation, and tell people to drain first | Whoever misses that charges twice |
| Keep the old spelling for entries that are there at the first start | Two bridges that are upgraded in turn disagree about the entries in between |
| Remember the spelling in the store | A bridge that is added later with the same settings doubles every entry |
| **Drop it, and refuse an old store with such a name until `posted_as` is set** | Chosen. The settings, which bridges share, hold the truth |
