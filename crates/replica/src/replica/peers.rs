//! What the other replicas of this subnet send.

use std::time::Duration;

use tess_consensus::Message;
use tess_failpoints::{Failpoint, probe};
use tess_protocol::api::Phase;
use tess_protocol::{Batch, BatchId, Certificate, Height, NodeId, NodeIndex, NodeSet, Time};
use tess_streams::StreamMessage;

use super::{Replica, STALE_AFTER, STALE_HEIGHTS};
use crate::PeerMessage;
use crate::budgets::is_question;
use crate::job::ReadTask;
use crate::recovery::founding::Joining;

impl Replica {
    /// Most of a busy round's messages only add to a count that is still short, or to what the next maker will look at.
    /// A round in which batches are missing is late already, so nothing waits in it.
    pub(super) fn poll_delay_for(&self, from: NodeId, message: &PeerMessage) -> Duration {
        if !self.consensus.is_busy() || self.batches.pool.is_fetching() {
            return Duration::ZERO;
        }
        let is_routine = match message {
            // A carrier's first slice sets the time for sealing.
            PeerMessage::Stream(StreamMessage::Slice(_)) => {
                !self.stream_receiver.carries(from.subnet) || self.stream_receiver.may_have_carried()
            }
            PeerMessage::Stream(message) => matches!(
                message,
                StreamMessage::PreviewRequest(_)
                    | StreamMessage::PreviewRequestOf(..)
                    | StreamMessage::Signature(..)
                    | StreamMessage::Preview(_)
            ),
            _ if from.subnet != self.me.subnet => false,
            PeerMessage::Consensus(_, message) => return self.consensus.poll_delay(message),
            PeerMessage::HeaderShare(share) => {
                return self.certifier.poll_delay(share, || self.stream_sender.is_awaited());
            }
            PeerMessage::ComputedHeader(header) => !self.certifier.awaits(header),
            PeerMessage::Batch(batch) => batch.is_for_any_block() && !self.consensus.awaits_batch(),
            PeerMessage::Acknowledge(_) | PeerMessage::Coordinates(..) | PeerMessage::Pong(_) => true,
            PeerMessage::Attest(_) => self.store.handed_over() == self.consensus.finalized(),
            _ => false,
        };
        if is_routine { Duration::MAX } else { Duration::ZERO }
    }

    /// Rule `flow.certificates`. A replica that has stopped executing goes on as far as any genuine certificate ahead of it.
    fn on_certificate(&mut self, now: Time, from: NodeIndex, certificate: Certificate) {
        if certificate.header.height <= self.store.executed_height() {
            self.certifier.receive_certificate(from, certificate);
        } else if self.is_too_far_past_certificate()
            && self.certifier.verify(now, NodeSet::only(from), &certificate)
        {
            self.retention.expect(certificate);
        }
    }

    pub(super) fn on_peer(&mut self, now: Time, from: NodeIndex, message: PeerMessage) {
        // Rule `flow.log`. Whatever else a peer sends may add to what waits for the log.
        if self.is_log_full() && !is_question(&message) {
            probe!("log: a node stops listening until its log is written");
            return;
        }
        let is_replay = matches!(message, PeerMessage::FetchBatches(_)) && self.is_replaying(now, from);
        let (sender, is_member) = (NodeId { index: from, ..self.me }, self.is_member());
        let out = &mut self.out;
        // Rule `snapshot.sources`. A piece that this node waits for costs only what it has asked for, and it needs no budget.
        let is_awaited = matches!(&message, PeerMessage::Piece(piece) if self.catch_up.awaits(from, piece));
        // A backup asks for snapshot pieces in the node's own name.
        if from != self.me.index
            && !is_awaited
            && !self.budgets.admit(now, from, &message, out.take_answered(from))
        {
            return self.metrics.add("tess_peer_messages_over_budget_total", 1);
        }
        if message.epoch().is_some_and(|epoch| epoch != self.consensus.epoch() || !is_member) {
            return self.on_other_epoch(from, &message);
        }
        match message {
            PeerMessage::Consensus(_, message) => {
                if let Message::SyncResponse(report) = &message {
                    self.on_last_skip(from, report.skipped_to);
                }
                if self.may_hear(&message) {
                    self.consensus.handle(now, from, message)
                }
            }
            PeerMessage::Batch(batch) => {
                self.fetch_changes_for(sender, batch.parcels());
                self.batches.pool.add(now, from, batch.clone());
                self.check_slices_ahead(from, &batch)
            }
            PeerMessage::Coordinates(batch, given) => self.batches.pool.add_coordinates(from, batch, given),
            PeerMessage::Acknowledge(batches) => self.batches.pool.acknowledged(from, &batches),
            PeerMessage::Attest(batches) => self.batches.pool.attested(from, &batches),
            PeerMessage::FetchBatches(wanted) if is_replay => self.serve_replay(now, from, wanted),
            PeerMessage::FetchBatches(wanted) => self.batches.serve(from, &wanted, out),
            PeerMessage::Batches(batches) => self.batches.pool.served(now, from, batches, &self.peers),
            PeerMessage::LacksBatches(batches) => self.batches.pool.declined(now, from, &batches),
            PeerMessage::HeaderShare(share) => {
                self.batches.pool.executed_by(from, share.valid_from..=share.header.height);
                if Failpoint::SignsUnexecuted.is_set() {
                    self.note_peers_header(from, share.header);
                }
                self.flow.speeds.receive(now, from, share.header.height, share.speed);
                self.endorser.receive(from, share.header, share.signature);
                self.certifier.receive_share(now, from, share);
            }
            PeerMessage::ComputedHeader(header) => self.certifier.receive_computed_header(from, header, out),
            PeerMessage::DoubtedHeaders(doubted) => out.tell(from, self.certifier.signed.answer(doubted)),
            PeerMessage::DeniedHeaders(denied, newest) => {
                self.certifier.receive_denials(now, from, &denied, newest)
            }
            PeerMessage::FetchCertificate(height) => {
                if let Some(certificate) = self.certifier.newest_through(height) {
                    out.tell(from, PeerMessage::Certificate(*certificate));
                }
            }
            PeerMessage::Certificate(certificate) => self.on_certificate(now, from, certificate),
            PeerMessage::DrawShare(height, share) => self.draws.receive(from, height, share),
            PeerMessage::FetchBlocks(height) => {
                out.tell(from, PeerMessage::Blocks(self.store.blocks_to_serve_below(height)))
            }
            PeerMessage::Blocks(blocks) => self.on_blocks(now, from, blocks),
            PeerMessage::FetchSnapshots => {
                self.certifier.asked_for_offers(now, from);
                let is_stalled = from != self.me.index && self.snapshot_server.is_stalled(now);
                // A backup of a subnet that has stopped must have its last calls. A peer needs them even while timers keep this node executing.
                let has_stopped = self.certified_at.is_none_or(|at| now.since(at) >= STALE_AFTER / 2);
                let stands_still = is_stalled || has_stopped;
                out.tell(
                    from,
                    PeerMessage::Snapshots(self.retention.old_states.offer(now, from, stands_still)),
                );
                if is_stalled {
                    out.tell(from, PeerMessage::Stalled);
                }
                self.show_epochs(from);
            }
            PeerMessage::Stranded(_, report) => self.on_stranded(now, from, *report),
            PeerMessage::Ready(config) => self.on_ready(now, from, config),
            PeerMessage::Stalled => self.catch_up.receive_stalled(now, from),
            PeerMessage::Slowed(rate) => self.flow.receive_call_rate(now, from, rate),
            PeerMessage::Snapshots(offers) => {
                self.retention
                    .old_states
                    .lower_pins(&offers, |offer| self.certifier.verify(now, NodeSet::only(from), offer));
                self.certifier.consider_offers(now, from, &offers);
                self.catch_up.receive_offers(now, from, offers);
            }
            PeerMessage::FetchPiece(request) => {
                self.retention.old_states.note_wanted(now);
                // A backup renews its lease in no other way.
                if from == self.me.index {
                    self.retention.old_states.lease(now, from, Height(request.version));
                }
                self.snapshot_server.receive(now, from, request)
            }
            PeerMessage::KeepSnapshot(height) if from == self.me.index => {
                self.retention.old_states.lease_for_backup(now, height)
            }
            PeerMessage::KeepSnapshot(height) => self.retention.old_states.lease(now, from, height),
            PeerMessage::Piece(piece) => self.catch_up.receive_piece(now, from, piece, out),
            PeerMessage::FetchAncestry(height) => {
                if self.snapshot_server.begin_proof(from) {
                    out.read(ReadTask::ProveAncestry(from, height));
                }
            }
            PeerMessage::Ancestry(witness) => {
                let is_restored = self.joining == Some(Joining::Restored);
                self.catch_up.receive_ancestry(now, from, &witness, &self.store, is_restored, out)
            }
            PeerMessage::Ping(sent_at) => out.tell(from, PeerMessage::Pong(sent_at)),
            PeerMessage::Pong(sent_at) => self.snapshot_server.budget.receive_pong(now, from, sent_at),
            PeerMessage::Epochs(_) | PeerMessage::FetchEpochChange(_) | PeerMessage::EpochChange(_) => {
                self.on_epoch_message(sender, message)
            }
            PeerMessage::Stream(StreamMessage::PreviewRequestOf(maker, window))
                if self.directory.network().member(maker).is_some() =>
            {
                self.stream_sender.preview_relayed(now, from, maker, window)
            }
            PeerMessage::Stream(_) => {}
        }
    }

    /// Rules `batches.slices-ahead` and `epoch.slices`. The verifier would pass over a slice of another epoch, for which nobody has vouched yet.
    fn check_slices_ahead(&mut self, from: NodeIndex, batch: &Batch) {
        if batch.calls().is_empty()
            && !batch.is_for_any_block()
            && self.stream_receiver.has_current_keys(batch)
            && let Some(height) = self.consensus.round_led_by(from)
        {
            self.batches.pool.check_slices_ahead(batch.id(), height, from);
        }
    }

    /// Whether the batches that `peer` asks for are bulk, because the subnet goes on without it.
    fn is_replaying(&self, now: Time, peer: NodeIndex) -> bool {
        self.phase == Phase::Serving
            && !self.snapshot_server.is_stalled(now)
            && self.certifier.height().above(self.certifier.executed_by(peer)) >= STALE_HEIGHTS
    }

    /// Rule `bulk.one-budget`. A peer that is refused asks the next at once (`batches.fetch`).
    fn serve_replay(&mut self, now: Time, from: NodeIndex, wanted: Vec<BatchId>) {
        let budget = &mut self.snapshot_server.budget;
        if !budget.allows_batches(now) {
            probe!("bulk: a replay is sent on to another source");
            return self.out.tell(from, PeerMessage::LacksBatches(wanted));
        }
        let before = self.out.answered(from);
        self.batches.serve(from, &wanted, &mut self.out);
        budget.spend(now, self.out.answered(from) - before);
    }

    /// Rules `snapshot.sources` and `bulk.one-budget`.
    pub(super) fn serve_snapshots(&mut self, now: Time) {
        if self.snapshot_server.budget.poll(now, self.peers.round_trip()) {
            self.out.broadcast(PeerMessage::Ping(now));
        }
        if let Some((peer, request)) = self.snapshot_server.take_due(now) {
            self.out.read(ReadTask::ServePiece(peer, request));
        }
    }
}
