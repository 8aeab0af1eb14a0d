# Bug 4826: a paid open call ran on an older release with the same types

**Found by** a tester. The lost release had added a fee. The bridge sent the pending order to the older one, which made another id from another amount, and the customer paid both.

**Cause.** [Bug 4624's fix](bug-4624-a-lost-release-freed-a-paid-key.md) guessed from a method's types whether the release was the same.

**Fix.** The guess is deleted. Before a call of the last run is sent, the bridge reads its cell's identity and next nonce. If the nonce is unused, and the call had been accepted or the subnet has been restored since it was signed, it is kept as a lost call. `resend` notes the present block in each call, so the owner's word outlasts a crash.

A running bridge reads the same before it repeats a call that has outlasted its timeout. One reading serves a cell for a second, and no new call waits for it, which was [bug 4622](bug-4622-a-far-bridge-sent-one-call-at-a-time.md). It keeps a call that is for another cell, or that may make ids and was accepted in a lost block. [Bug 4840](bug-4840-a-running-bridge-sends-an-open-call-unchecked.md) is what that leaves.

| Other option | Why not |
|---|---|
| Store the module's hash in each call | The bridge's copy may be 10 s old, and restored data can change an amount too |
| Hold the whole bridge until every subnet is read | One dead subnet would stop all calls |
| Have a running bridge keep every waiting call after a restore | Those that were signed just afterwards would hold their own cell |

**Test.** `an_open_order_waits_for_its_owners_word_though_the_older_release_would_take_it`.

**Cost.** Every call that a stopped bridge had open at a restore now needs `--lost-calls`, even one that makes no ids or never left. At a start, a cell with open calls waits for about four reads. A repeat waits for three, which its cell's calls share. `--lost-calls` must also reach the subnets of open calls.
