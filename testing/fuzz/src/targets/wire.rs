//! What peers and clients send.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_client::Verifier;
use tess_node::{FrameDecoder, read_hello};
use tess_protocol::PROTOCOL_VERSION;
use tess_protocol::api::{Request, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::FRAME_BYTES_MAX;
use tess_protocol::{Batch, CertifiedSlice, SignedCall, SubnetId, decode, encode};
use tess_replica::{PeerMessage, StreamMessage};
use tess_routing::{Message, layout};
use tess_state::Witness;

use super::fixed;
use crate::Target;
use crate::bench::{Bench, LIAR, VICTIM, probe};

/// Hashes and signatures are over bytes, so no value may have two encodings.
fn canonical<T: BorshSerialize + BorshDeserialize>(input: &[u8]) -> Option<T> {
    decode(input).ok().inspect(|value| assert_eq!(encode(value), input, "it has two encodings"))
}

fn messages() -> impl Iterator<Item = PeerMessage> {
    Bench::new().messages.all().into_iter().flat_map(|bytes| decode(&bytes))
}

fn batches() -> impl Iterator<Item = Batch> {
    messages().filter_map(|it| if let PeerMessage::Batch(batch) = it { Some((*batch).clone()) } else { None })
}

fn parcels() -> impl Iterator<Item = CertifiedSlice> {
    messages().filter_map(|it| {
        if let PeerMessage::Stream(StreamMessage::Slice(parcel)) = it { Some(parcel) } else { None }
    })
}

pub(super) fn peer_message() -> Box<dyn Target> {
    fixed(Bench::new().messages.all(), |input| canonical::<PeerMessage>(input).is_some())
}

pub(super) fn requests() -> Box<dyn Target> {
    fixed(Bench::new().requests.all(), |input| canonical::<Vec<Request>>(input).is_some())
}

/// A client believes no reading or receipt that the subnet did not give.
pub(super) fn responses() -> Box<dyn Target> {
    let bench = Bench::new();
    let verifier = Verifier::new(bench.network.clone()).expect("dealt keys are valid");
    let believed = move |response: &Response| {
        let (Response::Outcomes(proof) | Response::Read(_, Ok(proof))) = response else { return None };
        let subnet = proof.certificate.header.subnet;
        _ = verifier.receipts(subnet, proof, |_| true);
        _ = verifier.reading(subnet, proof, &[KeyRange::only(keys::cell(probe(0)))]);
        let witness = verifier.witness(subnet, proof).ok()?;
        Some(encode(&(proof.certificate.header, witness.entries().collect::<Vec<_>>())))
    };
    let samples = bench.responses.all();
    let frames = samples.iter().flat_map(|frame| decode::<Vec<Response>>(frame));
    let truths: Vec<_> = frames.flatten().filter_map(|response| believed(&response)).collect();
    assert!(!truths.is_empty(), "the samples hold no proof");
    fixed(samples, move |input| {
        let Some(responses) = canonical::<Vec<Response>>(input) else { return false };
        assert!(responses.iter().filter_map(&believed).all(|it| truths.contains(&it)), "a forgery passed");
        true
    })
}

fn look_at(call: &SignedCall) {
    std::hint::black_box((call.signature(), call.sender(), call.network(), call.cell(), call.nonce()));
    std::hint::black_box((call.method(), call.args()));
}

pub(super) fn call() -> Box<dyn Target> {
    let calls = batches().flat_map(|batch| batch.calls().to_vec());
    fixed(calls.map(|call| call.bytes().to_vec()).collect(), |input| {
        SignedCall::parse(input.to_vec().into()).inspect(look_at).is_ok()
    })
}

pub(super) fn batch() -> Box<dyn Target> {
    fixed(batches().map(|batch| encode(&batch)).collect(), |input| {
        canonical::<Batch>(input).inspect(|batch| batch.calls().iter().for_each(look_at)).is_some()
    })
}

/// A parcel is looked into before its signature is, so its sender can make the root fit any witness.
pub(super) fn parcel() -> Box<dyn Target> {
    fixed(parcels().map(|parcel| encode(&parcel)).collect(), |input| {
        let Some(mut parcel) = canonical::<CertifiedSlice>(input) else { return false };
        let Ok(witness) = Witness::parse(&parcel.witness) else { return false };
        parcel.endorsement.header.root = witness.root();
        let here = SubnetId(parcel.endorsement.header.subnet.0 ^ 1);
        tess_routing::inspect(&parcel, here).is_ok()
    })
}

pub(super) fn slice() -> Box<dyn Target> {
    let mut slices = Vec::new();
    for parcel in parcels() {
        let prefix = layout::slices(SubnetId(parcel.endorsement.header.subnet.0 ^ 1));
        let witness = Witness::parse(&parcel.witness).expect("a replica made it");
        slices.extend(witness.entries().filter(|(key, _)| key.starts_with(&prefix)).map(|it| it.1.to_vec()));
    }
    fixed(slices, |input| {
        let (_, mut input) = tess_routing::Stamps::split(input);
        while !input.is_empty() {
            if Message::deserialize(&mut input).is_err() {
                return false;
            }
        }
        true
    })
}

/// The same messages come out however the bytes were cut up on their way.
pub(super) fn link_pieces() -> Box<dyn Target> {
    let (bulk, last, full) = (1 << 15, 1 << 14, (1 << 14) - 1);
    let piece = |(flags, length): (u16, u16)| [encode(&(flags | length)), vec![7; length.into()]].concat();
    let samples = [
        vec![(last, 5), (last, 1), (bulk | last, 9)],
        vec![(bulk, full), (0, full), (last, 4), (bulk, full), (bulk | last, 300)],
    ];
    let join = |input: &[u8], run_bytes| {
        let (mut decoder, mut messages) = (FrameDecoder::new(FRAME_BYTES_MAX), Vec::new());
        let mut deliver = |message: &[u8]| {
            messages.push(message.to_vec());
            Ok(())
        };
        let is_sound = input.chunks(run_bytes).all(|run| decoder.feed(run, &mut deliver).is_ok());
        (is_sound, messages)
    };
    fixed(samples.map(|pieces| pieces.into_iter().flat_map(piece).collect()).into(), move |input| {
        let whole = join(input, usize::MAX);
        assert_eq!(whole, join(input, 1 + input.len() % 23));
        whole.0 && !whole.1.is_empty()
    })
}

pub(super) fn hello() -> Box<dyn Target> {
    let Bench { network, identities, .. } = Bench::new();
    let me = identities[VICTIM].node;
    fixed(vec![encode(&(b"tess", PROTOCOL_VERSION, network.id, identities[LIAR].node))], move |input| {
        let Ok(peer) = read_hello(input, network.id, me) else { return false };
        assert!(peer != me && input == encode(&(b"tess", PROTOCOL_VERSION, network.id, peer)));
        true
    })
}
