# Bug 1503: a restarted node rejected good calls by an old state

**Who found it.** The tester of epochs, on four real nodes.

**How it showed.** A node restarted from a checkpoint of an epoch's last block. Until it had caught up, it said `Suspended` for a tenant that had been resumed 15 s before.

**Cause.** Around a switch of release, a node takes calls without serving, since refusals lengthen clients' pauses. Every start from such a checkpoint opened that window, and admission then judged by the checkpoint.
The operator's way into a lagging node had the same flaw.

**Fix (rule `admission.verdicts`).** While a node does not serve, each lasting rejection that rests on its state leaves as `Unavailable`. That is done where rejections leave the replica, so it covers those of replayed blocks too.
An old state had two less direct ways to a verdict:

- If it required no pass, it dropped a call's pass, and the block then said `PassRequired`. Such a call is now refused as `Unavailable`.
- It named the issuer for a pass's check, which may end after the node has caught up. `BadPass` is now said only if the issuer is still the same.

A node that has caught up and only lags still says `NonceUsed`. No later state takes that back, and without it an operator who has read an old nonce could not suspend the tenant that makes every node lag.

We did not close the window for old checkpoints instead. A node that has just started has only its own clock to tell their age by.

**Tests.** The simulator's `a_node_that_starts_from_an_epochs_last_block_rejects_no_call_by_that_state`, and `a_pass_is_not_called_bad_by_a_state_that_was_outdated_during_its_check`. The dropped pass has no test.

**Cost.** A call that is really bad learns so one try later, in the seconds around a switch.
