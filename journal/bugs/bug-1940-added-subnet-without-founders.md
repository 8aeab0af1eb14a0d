# Bug 1940: an added subnet could not be found once its founders were gone

**Found by** the reader who compared the promises with the manual. It was a documented limit that broke P61.

**How it showed.** Once no founder's address of an added subnet was in use, a newcomer's `tess reshare` could not read its order, and a new client could not reach the subnet. `tess network-file`, which is the remedy for a founding subnet, did not help.

**Cause.** The network file had no place for an added subnet's addresses, and the other subnets' states hold only its founders.

**Fix.** The file has an optional list, `other_addresses`, of further addresses for any seat. `tess network-file` fills it from the present rosters. Nodes, ceremonies and both clients try those addresses until they know who has the seat. Keys still come only from certified reads.

| Option | Verdict |
|---|---|
| List added subnets in the file, with their keys | Reasoned: the founders' signatures do not cover those keys, and replicas count the founding subnets by the file |
| Write the addresses over the founders' entries as they are learned | Reasoned: those entries are stored in key folders and read by execution, where no node's own file should matter |
| Keep each subnet's roster in every other's state | Reasoned: it would spare clients the new file, but needs a write in every subnet at each handover, and a rule for restores. Not built |
| **Untrusted addresses beside the members** | Built. It also serves [bug 1801](bug-1801-next-order-ignores-an-edit.md) |

An added subnet is now as well off as a founding one: a client needs one running node that it knows of, or a file printed since.

The same report said that TypeScript does not ask leavers for the newcomers. It does since [bug 571](bug-571-a-gateway-left-with-leavers.md), as "a client that knows only a leaver learns the newcomer from it" shows.

**Cost.** `tess network-file` now also asks the added subnets, and exits with 1 if one is silent.

**Tests.** `an_added_subnet_is_found_and_joined_when_none_of_its_first_addresses_is_in_use`, and "a client tries every address that the network file gives for a seat".
