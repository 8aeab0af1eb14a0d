//! What the other replicas of this subnet send.

use tess_protocol::{NodeIndex, Time};

use super::Replica;
use crate::PeerMessage;

impl Replica {
    pub(super) fn on_peer(&mut self, now: Time, from: NodeIndex, message: PeerMessage) {
        self.intake.pool.heard(now, from);
        let out = &mut self.out;
        match message {
            PeerMessage::Consensus(message) => self.consensus.handle(now, from, message),
            PeerMessage::Batch(batch) => self.intake.pool.receive(now, from, batch),
            PeerMessage::Attest(batches) => self.intake.attested(now, from, &batches),
            PeerMessage::FetchBatches(wanted) => {
                self.rations.serve(now, from, || self.intake.serve(from, &wanted, out))
            }
            PeerMessage::HeaderShare(share) => {
                self.endorser.receive(from, share.header, share.signature);
                self.certifier.receive_share(from, share);
            }
            PeerMessage::FetchCertificate(height) => {
                if let Some(certificate) = self.certifier.at(height) {
                    out.tell(from, PeerMessage::Certificate(*certificate));
                }
            }
            PeerMessage::Certificate(certificate) => self.certifier.receive_certificate(from, certificate),
            PeerMessage::DrawShare(height, share) => self.draws.receive(from, height, share),
            PeerMessage::FetchBlocks(height) => self.rations.serve(now, from, || {
                let blocks = self.ledger.blocks_below(height);
                let bytes = borsh::object_length(&blocks).unwrap_or(0);
                out.tell(from, PeerMessage::Blocks(blocks));
                bytes
            }),
            PeerMessage::Blocks(blocks) => self.ledger.fill_gap(&blocks),
            PeerMessage::FetchSnapshots => out.tell(from, PeerMessage::Snapshots(self.retention.pins())),
            PeerMessage::Snapshots(offers) => self.catch_up.receive_offers(now, from, offers),
            PeerMessage::FetchPiece(request) => self.snapshot_server.receive(from, request),
            PeerMessage::Piece(piece) => self.catch_up.receive_piece(from, piece, out),
            PeerMessage::Stream(_) => {}
        }
    }
}
