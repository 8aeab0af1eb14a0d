# Bug 45: one liar skipped passes, and filled a tenant's storage for good

**How it showed.** A lying node's batches said that calls from fresh keys had passes. Their nonces filled the whole storage of a tenant that required passes,
and nothing can delete a nonce. An hour later a holder of a pass, a write and a deployment were all refused.

**Cause.** Only the first node checked a pass. The batch carried one bit, which everyone believed.

**Fix.** A batch carries each pass, with the key that issued it. It is valid only if that key has signed the pass, which needs no state and is checked with the
calls' own signatures. Routing then compares the key with the tenant's issuer, and the dates with the block's time (rule U6). A tenant that takes no guests runs no call
without a pass, whether it is a first call or not. Clients send what they always did.

**Tests.** `one_liar_cannot_fill_the_storage_of_a_tenant_that_requires_passes`, `a_tenant_that_takes_no_guests_runs_no_call_without_a_current_pass_from_its_issuer` and
`a_false_pass_makes_its_batch_invalid` fail without the checks and pass with them.

**Changed tests.** The bit is gone, so the first test's liar now attaches the passes that a valid batch can still carry: the callers' own, and the issuer's expired ones.
Its honest write carries a true pass. `a_batch_keeps_the_word_that_a_pass_was_checked` became `a_batch_carries_its_calls_passes`. Two more tests attach a true pass where they set the bit.

**Cost.** The format of a batch has changed. Old ones can be read, and their bit means nothing. A call with a pass takes 112 bytes more, and each node that checks its
batch checks two signatures in place of one. If a tenant takes guests, a liar can still exceed their rate, within `guest_nonce_bytes`.

**Independent attack.** A batch's validity depends on its bytes alone, and admission checks the very pass that it puts in the batch, so no change of policy can make an honest batch forged (read, not run).
But a call's id does not cover its pass. A liar could put a copy without it in the same block as an honest node's copy that was early or delayed. That node then told the client `BadPass` or `PassRequired`,
which clients take to be lasting and gateways punish, although the call could still run. A block now reports neither for a call that it also has with a good pass.
`a_liars_copy_without_the_pass_does_not_get_a_holders_call_reported_as_refused` fails without that.
