# Bug 4001: a stranger could stop a restored network

**Who found it.** A tester who followed up [bug 4000](bug-4000-a-lost-epoch-stopped-a-subnet.md). A network of one subnet was restored from before a handover. A stranger sent one peer port the 274 bytes of that epoch's proof, and all four nodes stopped for good. A leaver did the same by starting again.

**Cause.** A node entered any later epoch whose proof was genuine. Within the fault assumption a subnet has one chain, so nothing compared the proof with the node's own.

**Fix.** Rule `epoch.checked`. A proof must fit the node's final blocks, in epoch, height and date. A start refuses a key folder whose proof does not fit the data folder.

That comparison was the whole first design, and reading it as a stranger would showed three ways round it.

| Who has no block that contradicts the proof | What protects it |
|---|---|
| A node that is wiped, or restored from the old backup, on the new chain | It takes an unconfirmed proof only after 3 s without a final block. By then it has its peers' newest |
| Every node, if the clocks were set back and the new chain is still short | Serving counts as a sign of life too. And a node of a restored chain waits for the handover's date |
| Restored nodes before their first block | Entering is right if they have the shares, and they begin no chain while such a proof is pending. Without the shares they ignore it |

| Option | Verdict |
|---|---|
| Take proofs only over authenticated links | A node that has missed several resharings knows none of the present members, and one of an older release can form no link |
| Always demand over f members | The same. It is the quick path, so a usual handover takes no longer |
| Have peers answer that they refuse the proof | It needs a new message, and still a timeout for when they say nothing |

**Cost.** A member that hears of its epoch only from a stranger, from another subnet or from f members or fewer enters it 3 s later. A newcomer has no seat to lose, and does not wait.

**Tests.** The simulator's `lost_epochs::` shows the proof four times a second through wipes, restores and restarts, and at each moment of the restore itself. It covers an upgrade and a resharing, short and long chains, and clocks that were set back.
`a_strangers_proof_of_a_lost_epoch_stops_no_node_and_the_new_calls_can_be_backed_up` uses the peer port of real nodes.

**What is left.** An empty node whose peers are all silent for 3 s can still be led into the lost epoch, if it has its shares. It holds nothing, and repairs.md has the way back.
Another subnet that is shown the proof cannot tell that it is of a lost chain, so messages to it wait until the next resharing.
