use std::collections::BTreeMap;

use bytes::Bytes;
use tess_consensus::Message;
use tess_protocol::api::{Hint, Query, Read, Request, Response, Subscription, Tag};
use tess_protocol::{CertifiedSlice, Proof, SubnetId, decode, encode};
use tess_replica::{ConnectionId, Effect, Input, PeerMessage, StreamMessage};

use crate::Tamper;

const REMEMBERED_MAX: usize = 4096;

/// Takes turns between altering what it serves and serving something that was once true.
#[derive(Default)]
pub(crate) struct Corrupt {
    turn: usize,
    reads: BTreeMap<(ConnectionId, Tag), Vec<u8>>,
    /// By the ranges that were read.
    old_proofs: BTreeMap<Vec<u8>, Proof>,
    old_parcels: BTreeMap<SubnetId, CertifiedSlice>,
    old_share: Option<[u8; 96]>,
}

impl Tamper for Corrupt {
    fn input(&mut self, input: Input, _: &mut Vec<Effect>) -> Option<Input> {
        if let Input::Requests(connection, requests) = &input {
            requests.iter().for_each(|request| self.request(*connection, request));
        }
        Some(input)
    }

    fn effect(&mut self, mut effect: Effect, effects: &mut Vec<Effect>) {
        self.turn += 1;
        match &mut effect {
            Effect::Send { subnet, message, .. } => self.message(*subnet, message),
            Effect::Respond(connection, response) => self.response(*connection, response),
            Effect::Work(_)
            | Effect::Directory(..)
            | Effect::Switch(..)
            | Effect::Notice(_)
            | Effect::Halt(_)
            | Effect::SetAside
            | Effect::Restart => {}
        }
        effects.push(effect);
    }
}

impl Corrupt {
    fn message(&mut self, subnet: SubnetId, message: &mut PeerMessage) {
        match message {
            PeerMessage::Consensus(_, Message::BeaconShare(_, share)) | PeerMessage::DrawShare(_, share) => {
                self.share(&mut share.0);
            }
            PeerMessage::HeaderShare(signed) if self.turn.is_multiple_of(3) => signed.header.root.0[0] ^= 1,
            // With a true share, so that only a check of the signature itself keeps it out of honest parcels.
            PeerMessage::HeaderShare(signed) if self.turn % 3 == 1 => signed.signature.0[0] ^= 1,
            PeerMessage::HeaderShare(signed) => self.share(&mut signed.share.0),
            PeerMessage::Certificate(certificate) => certificate.header.root.0[0] ^= 1,
            PeerMessage::Snapshots(offers) if self.turn.is_multiple_of(2) => {
                offers.iter_mut().for_each(|offer| offer.header.height = offer.header.height.plus(1000));
            }
            PeerMessage::Piece(piece) => {
                if let Ok(altered) = decode(&self.flip(&encode(piece))) {
                    *piece = altered;
                }
            }
            PeerMessage::Stream(StreamMessage::Slice(parcel)) if self.turn.is_multiple_of(3) => {
                *parcel = self.old_parcels.entry(subnet).or_insert_with(|| parcel.clone()).clone();
            }
            PeerMessage::Stream(StreamMessage::Slice(parcel)) => self.parcel(parcel),
            PeerMessage::Stream(StreamMessage::Request(request)) if self.turn.is_multiple_of(2) => {
                request.next_slice = Some(u64::MAX);
            }
            _ => {}
        }
    }

    pub(crate) fn request(&mut self, connection: ConnectionId, request: &Request) {
        if let Request::Read(tag, Read { ranges, .. })
        | Request::Query(tag, Query { ranges, .. })
        | Request::QueryFor(tag, Query { ranges, .. }, _)
        | Request::Subscribe(tag, Subscription { ranges, .. }) = request
        {
            self.reads.insert((connection, *tag), encode(ranges));
        }
    }

    fn response(&mut self, connection: ConnectionId, response: &mut Response) {
        let is_update = matches!(response, Response::Update(..));
        match response {
            Response::Outcomes(proof) => self.proof(proof),
            Response::Read(tag, result) | Response::Update(tag, result) => {
                let key = (connection, *tag);
                let ranges = if is_update { self.reads.get(&key).cloned() } else { self.reads.remove(&key) };
                let (Some(ranges), Ok(proof)) = (ranges, result) else { return };
                match self.old_proofs.get(&ranges) {
                    Some(old) if self.turn.is_multiple_of(2) => *proof = old.clone(),
                    None if self.old_proofs.len() < REMEMBERED_MAX => {
                        _ = self.old_proofs.insert(ranges, proof.clone())
                    }
                    _ => self.proof(proof),
                }
            }
            Response::Hint(Hint::Share(_, share)) => self.share(&mut share.0),
            Response::Hint(Hint::Outcomes(_, witness)) => *witness = self.flip(witness),
            Response::Certificate(_, Some(certificate)) => certificate.header.root.0[0] ^= 1,
            _ => {}
        }
    }

    /// The share before is a true point on the curve, so only a pairing shows that it is wrong.
    fn share(&mut self, share: &mut [u8; 96]) {
        match self.old_share.replace(*share) {
            Some(old) if self.turn.is_multiple_of(2) && old != *share => *share = old,
            _ => share[47] ^= 1,
        }
    }

    fn proof(&mut self, proof: &mut Proof) {
        if self.turn % 4 < 2 {
            proof.witness = self.flip(&proof.witness);
        } else {
            proof.certificate.header.height = proof.certificate.header.height.next();
        }
    }

    fn parcel(&mut self, CertifiedSlice { endorsement, witness }: &mut CertifiedSlice) {
        match self.turn % 4 {
            0 => *witness = self.flip(witness),
            1 => endorsement.header.height = endorsement.header.height.next(),
            2 => endorsement.signatures.iter_mut().take(1).for_each(|signature| signature.0[0] ^= 1),
            _ => {
                endorsement.signers = endorsement.signers.iter().skip(1).collect();
                endorsement.signatures = endorsement.signatures.iter().skip(1).copied().collect();
            }
        }
    }

    fn flip(&self, bytes: &[u8]) -> Bytes {
        let mut bytes = bytes.to_vec();
        let place = self.turn.wrapping_mul(0x9e37_79b9) % bytes.len().max(1);
        bytes.iter_mut().skip(place).take(1).for_each(|byte| *byte ^= 1);
        bytes.into()
    }
}
