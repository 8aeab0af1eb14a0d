# Bug 4281: `--lost-calls resend` destroyed calls that were turned away

**Found by** a tester, who used the flag while the tenant was suspended, or without the bridge's pass. The paid orders could then come back only by a second charge.

**Cause.** Reopening a call removed its kept row, and only a reply brought that back.

**Fix.** The row stays. Only its age or `discard` removes it. Keeping the call again when it is turned away would have needed a mark on each open call, and a case for each way to end.

**Test.** `lost_calls_stay_kept_when_the_replicas_turn_them_away`.

**Cost.** New calls to the cell get 503 until the lost ones have run, where they used to wait behind them. That also keeps them from taking the nonce of one that is turned away.
