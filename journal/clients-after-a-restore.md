# Clients fill the nonces that a restore has lost

**Current.**

**The problem.** A restore takes a subnet back to its backup. A client's nonces and heights only rise, so its next call waited for ever behind nonces that the subnet had forgotten
([bug 838](bugs/bug-838-no-call-after-a-restore.md)), and a bridge gave verdicts of the lost chain ([bug 837](bugs/bug-837-a-bridge-answered-from-a-lost-chain.md)). The options were reasoned about, and only the last was built.

| Option | For | Against |
|---|---|---|
| Go back to a lower certified nonce | No added calls | A liar's old state could do it too, unless the read obeys the height seen, and then it waits for the new chain to pass that. Tabs and copies merge a store's numbers by taking the highest, so it needs a new format. The call that is already signed stays stuck, and runs after later ones, perhaps weeks later |
| Keep the newest header's time, and start afresh if the chain's time gaps contain it | Exact, and it could reset the height too | The same new format, and a second way for stores without that time. Kept calls must be dropped, even those that were promised to finish |
| Keep every call, and send the lost ones again | Nothing is lost | No bound on the store, and it repeats what the user may have done again by other means |
| **Use up the lost nonces with calls that fail** | No number ever falls, the order of signing holds, and the waiting call itself gets through. Nobody can replay a lost call later | One call for each that was lost |

What decided it is that a wrong guess is harmless. A filler takes only a nonce that is proved to have been used, so on a chain that has lost nothing it is turned away. So the client needs no
proof of a restore, the read may be of any height, and fillers need no store. A liar who shows an old state gains one rejected call every few seconds.

A Rust client that has signed without keeping never fills, since a nonce that it lacks may belong to a call that is on its way.

**Heights stay as they were.** Reads are still refused until the new chain passes the height that the client saw, as the operator's manual says and promise P6 demands. A TypeScript client reads its nonce
before its first call to a cell, so a new visit waits for that too.
