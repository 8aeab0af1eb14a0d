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

## A key for each account

A new person's name now ends in the key of the device that opened the account, which no restore gives to another buyer. A buyer who has details keeps their person, which the office reads from the stored contact. So a change of device gives no second key, and resets no declines. Older accounts keep their names in the same way.

That read would double the cost of a join. The office skips it for an account that the request has just opened, since that has no details. It first counted the accounts itself, which was [bug 4824](bug-4824-a-second-server-gave-a-second-key.md).

`forget` destroys every key under the buyer's number, and those that the same device left under other numbers, unless an account still uses them. So it reaches the lost chain's copy of a buyer who has joined again.
It also takes the key of a lost buyer who had the same number, as before. Sparing that one would risk missing a key that the buyer made on another device in the lost time.

**Tests.** "the buyer who gets a lost one's number has another key…" and "a buyer keeps one key on another device…".

**Cost.** 33 bytes in each person's name. One read for a change of card.
