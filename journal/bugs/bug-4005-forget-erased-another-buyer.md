# Bug 4005: after a restore, `forget` erased another buyer too

**Found by** a tester, who restored a subnet while 200 buyers were joining. 101 buyers' details ended under another's key.

**Cause.** The office seals for the buyer's number, and `set_details` named only the holder. The bridge sent an open call again after the restore, by when its holder had joined again under another number.

**Fix.** The call names the number that it was sealed for, and the cell refuses it for any other. For details that are stored already, `forget` looks through all contacts, and refuses a key that seals another's unless that buyer is named too.

| Other option | Why not |
|---|---|
| Name the key by the holder, or by the card | Both change during an account's life. A buyer would have several keys, and the cell takes a new key for a sign of erasure, which resets the count of declines |
| Store an id from the joining call, and name the key by that | It needs a row for each buyer and another reply from `enrol`, and gains only the case below |
| Seal the bystander's details anew before erasing | It needs the office's key, a running bridge and an event that is not cancelled |

**Tests.** `details_that_are_sealed_for_one_buyer_are_never_stored_for_another`, and "a key that seals two buyers' details is destroyed only if both are named".

**Cost.** Four bytes a join. `forget` opens every contact, which by `report`'s rate takes minutes at two million buyers.

**What is left.** A buyer whom a restore has lost, and the next to get that number, use one key in turn. A copy of the lost chain has the first one's details under it.

"open bug: the buyer who gets a lost one's number shares that one's sealing key" shows it. It can be fixed, by the second option above, and was not tried. Destroying the old key at the second buyer's joining was rejected: a repeated request looks the same, and would erase the buyer's own details.
