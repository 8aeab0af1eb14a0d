# Bug 4621: a running `gatehouse serve` took no payments after a restore

**Found by** a tester, in Chromium.

**How it showed.** Pages and gates noticed the restore and went on, so buyers ordered and took seats. Nothing was charged or refunded, and nobody could join, until the new chain had passed the lost height. After a minute of a lost sale that is about nine minutes.

**Cause.** `serve` replaced only its own client. Its bridge kept the height that it had seen. A new bridge would have done no better, since it begins with the heights in the organiser's folder, and so does each `tess` that the refund relay runs. And a server looked for a restore only when a visitor's read had failed.

**Fix.** The server that carries payments reads the cell every 2 s. Once a new block has proved the chain to be lower than what it has seen, it says so, kills its bridge, deletes the folder's `seen*.json` as the operator's manual does, and starts the bridge again.

**Rejected.** Having the bridge go back by itself. It serves other tenants' programs too, which must never see an older state unannounced.

**Test.** "after a restore, a running server takes joins, charges and refunds". Its server has no visitor.

**Cost.** One read every 2 s. The folder forgets the heights of other subnets too. If the backup lacks only the blocks since the server's last read, nothing is restarted, and the bridge waits until the chain has passed those.

## A run that placed no order

The tester's script ran six times with the fix, five of them with a shorter lost sale and more logging. The bridge was started again each time, and a new buyer joined. But in the first run the open page's tap on Pay showed no order, and nothing was charged. That run did not record the page's status.

The gate had admitted the buyer's first ticket under a second before. That removes its code from the page and moves the button, which [then ignores taps for 0.7 s](../../gatehouse/box-office/pages/pay-button.ts). A tap at that moment would explain this run, and the tester's own Pay that left no message. It is a guess: the five later runs placed their orders.
