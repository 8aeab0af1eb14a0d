# Rules have names

**Current.**

**The problem.** The manual numbered its rules, page by page. A comment that cited `S5` or `H1` told the reader nothing, and 31 numbers had two meanings.

**The options.** Prefixing each number with its page would end the ambiguity, but leave it opaque. Naming a rule only when its area was rewritten was tried first: after two versions, about 180 still had numbers.
So all were named at once, and a test checks that each name which the code cites is in the manual. It makes the manual about 2% longer. It does not make the rules fewer.

The journal's earlier pages use the numbers. These are their names, under the pages that had them then. Most are now [stated in the source](rules-beside-the-code.md).

## [protocol.md](../docs/design/consensus.md)

S1 `signer.mark`, S2 `signer.parent`, S3 `signer.finalize`, S4 `signer.next-round`, S5 `signer.one-header`, S6 `start.ask-marks`, S7 `start.no-finalize`, S8 `start.repaired`, S9 `signer.stop`, S10 `signer.confirm`, S11 `start.unreadable`, D1 `signer.sync-first`, T1 `time.round-trip`, T2 `time.clocks`, T3 `time.stretch`, T4 `time.lag`, B1 `ranks.beacon`, B2 `ranks.order`, B3 `ranks.opinions`, B4 `ranks.failed`, M1 `making.opens`, M2 `making.turn`, M3 `making.depth`, M4 `making.room`, M5 `making.grace`, N1 `vote.valid`, N2 `vote.best`, N3 `vote.equivocation`, N4 `vote.room`, N5 `vote.follow`, N6 `vote.skip`, N7 `vote.notarized`, N8 `vote.outage`, F1 `final.vote`, F2 `final.confirm`, F3 `final.stop`, C1 `sync.send`, C2 `sync.fetch`, C3 `sync.stalled`.

## [routing.md](../docs/design/routing.md)

U1 `nonces.next`, U2 `calls.refused`, U3 `calls.resend`, U4 `nonces.early`, U5 `nonces.expiry`, U6 `calls.guests`, O1 `outcomes.one`, O2 `outcomes.chunks`, O3 `outcomes.pruned`, I1 `messages.order`, I2 `messages.atomic`, I3 `messages.stack`, I4 `messages.depth`, I6 `messages.unreadable`, I7 `types.calls`, S1 `slices.numbered`, S2 `slices.certified`, S3 `slices.in-order`, S4 `slices.never-blocked`, S5 `slices.acknowledged`, S6 `slices.whole`, S7 `slices.window`, S8 `slices.stamps`, Q1 `quota.in-flight`, Q2 `quota.new-chain`, Q3 `quota.later-step`, Q4 `quota.overdrawn`, Q5 `quota.storage`, Q6 `quota.waiting`, Q7 `quota.trial`, Q8 `quota.held`, Q9 `quota.release`, Q10 `quota.paced`, G1 `gas.block`, G2 `gas.fair`, G3 `gas.end-early`, G4 `gas.routing`, G5 `gas.congested`, G6 `gas.compile`, G7 `gas.streams`, G8 `gas.instance`, G9 `gas.operator`, G10 `gas.disk`, G11 `gas.debt`, W1 `timers.due`, W2 `timers.randomness`.

## [replica.md](../docs/design/README.md)

V1 `admission.checks`, V2 `admission.fair`, V3 `admission.delay`, V4 `admission.passes`, V5 `admission.operator`, V6 `admission.new-keys`, A1 `batches.checked`, A2 `batches.seal`, A3 `batches.repeats`, A4 `peers.budget`, A5 `batches.share`, A6 `batches.acknowledged`, A7 `batches.fetch`, A8 `batches.held`, H1 `headers.sign`, H2 `headers.wrong`, H3 `reads.height`, H4 `flow.execution`, H5 `serve.current`, H6 `flow.checkpoint`, H7 `flow.versions`, H8 `headers.skips`, H9 `flow.rate`, H10 `flow.certificates`, H11 `flow.log`, K1 `clients.cpu`, K2 `clients.memory`, K3 `clients.eviction`, K4 `proofs.fair`, K6 `clients.calls`, K7 `proofs.paging`, K8 `proofs.subscriptions`, K9 `clients.handshakes`, E1 `streams.endorsement`, L1 `streams.credit`, L2 `streams.choice`, L3 `streams.partners`, L4 `streams.probes`, L5 `streams.bounds`, L6 `streams.watches`, L7 `streams.spread`, L8 `streams.busy`, J1 `catch-up.log`, J2 `pins.restart`, J3 `snapshot.when`, J4 `snapshot.which`, J5 `snapshot.sources`, J6 `snapshot.pieces`, J7 `pins.converge`, J8 `checkpoint.when`, J9 `snapshot.leases`, J10 `snapshot.consensus-ahead`, J11 `disk.scrub`, J12 `catch-up.stalled`, J13 `catch-up.slack`, J14 `disk.retry`.

## [client-policy.md](../docs/design/client-policy.md)

C1 `socket.one`, C2 `sources.primary`, C3 `sources.three`, C4 `dials.budget`, C5 `dials.race`, C6 `sources.replicas`, C7 `sources.small`, C8 `socket.pings`, C9 `dials.search`, C10 `dials.probe`, C11 `sources.members`, C12 `dials.firefox` and `sources.added-subnets`, T1 `limits.overdue`, T2 `limits.distance`, T3 `limits.slowness`, T4 `limits.bytes`, H1 `hedge.first`, H2 `hedge.rounds`, H3 `hedge.failed`, H4 `hedge.stalled`, H5 `hedge.close`, H6 `paging.rival`, H7 `paging.carry-on`, W1 `work.proofs`, W2 `work.responses`, F1 `fresh.floor`, F2 `fresh.estimate`, F3 `fresh.window`, F4 `fresh.stale`, F5 `fresh.overruled`, F6 `fresh.untrusted`, F7 `fresh.sleep`, F8 `fresh.silence`, N1 `nonce.new-key`, N2 `nonce.read`, N3 `nonce.in-order`, N4 `nonce.window`, E1 `end.rejected`, E2 `end.nonce-used`, E3 `end.timeout`.
