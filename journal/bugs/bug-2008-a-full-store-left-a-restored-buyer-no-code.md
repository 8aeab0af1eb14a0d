# Bug 2008: a full store left a restored buyer with no code

**Found by** the tester of the clients.

**How it showed.** With the quota full, `gatehouse restore` voided the old codes, and the new phone could neither make new ones nor return the ticket.

**Cause.** A key's first call stores a nonce. Bug 890 had kept room for that only for gates.

**Fix.** Every change of holder writes the same padding, and the holder's first call frees it. `restore` takes its room from the reserve. A sign-in does not, since buyers could then use up what refunds need. Without room it fails whole, and the old codes stay good.

**Test.** `a_full_store_lets_a_restored_buyer_make_new_codes`.

**Cost.** Each call of a buyer reads one more row. A device that version 14 left in this state needs `restore` again.
