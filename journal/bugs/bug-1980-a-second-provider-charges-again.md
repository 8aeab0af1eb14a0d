# Bug 1980: a second provider charged an open order again

**Found by** reading. It was a known issue of version 14, without a number.

**How it showed.** A provider takes a charge, and its answer is lost. The organiser changes `sale.provider` and restarts `serve`, which posts the charge to the new address. Another provider does not know its idempotency key.

**Cause.** Nothing recorded where payments had been posted.

**Fix.** The address is kept in a file beside the event's keys. While a charge or a refund is open, `serve` refuses another, before it posts anything. `--same-provider` is for a provider whose old address is gone.
Both addresses are on record while the bridge starts, since that fails if the old server is still running (bug 882). `deploy` writes the record for an event that has none, which covers the documented upgrade.

| Other option | Why not |
|---|---|
| Take a ledger that has every paid order as proof of the same provider | Written first, and dropped. It proves nothing before the first payment, nor after a change from A to B and back while B's first charge is open |
| Keep the address in the cell | The office reaches the cell through its bridge, which posts as soon as it starts. A full store could also stop `serve` |
| Refuse every change | The guide lets the address change |

**Test.** "the provider changes while a charge is open only if it is said to be the same", in the box office's `machine.test.ts`.

**Cost.** Moving one provider to a new address with payments open needs the flag. A folder that has the keys without that file knows of no earlier provider, and another provider behind the same address is not noticed.
