# Bug 62: a replica that padded its proofs had a gateway throw out its subscribers

**How it showed.** A liar answered a feed with true proofs that also showed 640 KiB which nobody had asked for. The gateway passed them on, evicted
648 of 1,000 subscribers for being slow, and counted no lie.

**Cause.** The verifier checked that a witness shows enough, but not that it shows no more.

**Fix.** `Witness::useful_bytes` works out how much of a witness an honest prover could have written for the same ranges: the entries up to
each limit and up to a page in all, the way to each range's start, and the key that shows where it ends. `Verifier::reading` calls a proof a lie if it
has 4 KiB more. The replica is then shunned and the feed moves. A bound by size alone would not do, since deep keys make honest witnesses large.

**Tests.** `a_replica_that_pads_its_proofs_cannot_have_a_gateway_throw_out_its_subscribers` and
`a_true_proof_of_much_more_than_was_asked_is_refused`. `no_byte_of_an_honest_page_is_taken_for_padding` checks 12,000 random pages with no slack at all.

**Changed test.** The reproducer's first phase, without padding, asserted nothing and is gone. It now also demands that updates arrive, and that they are small.

**Cost.** A second pass, without hashing, over each witness of more than 4 KiB. A server that is written from docs/api.md must keep to the limits of a page. The
TypeScript client accepts padding, which costs only its own link.

**Independent attack.** The prover and `useful_bytes` were compared by reading, for ranges that overlap, are inverted or have a limit of zero, and for a page that fills in an early range. The
prover counts at least what the verifier does, so it never stops later, and reads and updates are both proved with the verifier's own limits. No way to have an honest replica accused was found.
Later, 3,000 random reads of shallow and deep keys, with values of up to 60 KB, were each answered honestly and with two wider proofs. No honest proof was refused, and none that was accepted was over 4,561 bytes longer than the honest one.
