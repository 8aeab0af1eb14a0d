//! Mutants of current traffic, signed anew by a lying node or a client, and fed to a replica at work.

use fastrand::Rng;
use tess_consensus::{Message, Proposal};
use tess_protocol::api::Request;
use tess_protocol::{Call, Draw, Endorsement, Height, SubnetId, decode};
use tess_replica::{ConnectionId, Input, PeerMessage};

use crate::Target;
use crate::bench::{Bench, FOREIGN_LIAR, LIAR};

const SAMPLES_PER_TICK: u32 = 64;
const TICKS_PER_STIR: u32 = 25;
/// Twenty seconds, in which the victim must have gone on certifying.
const TICKS_PER_BENCH: u32 = 1_000;

struct Live {
    bench: Bench,
    began_at: Height,
    samples: u32,
    draw: fn(&Bench, &mut Rng) -> Vec<u8>,
    forge: fn(&mut Bench, &[u8]) -> Option<Input>,
}

pub(super) fn peer() -> Box<dyn Target> {
    Box::new(Live::new(|bench, rng| bench.messages.draw(rng), as_peer))
}

pub(super) fn client() -> Box<dyn Target> {
    Box::new(Live::new(|bench, rng| bench.requests.draw(rng), as_client))
}

impl Live {
    fn new(draw: fn(&Bench, &mut Rng) -> Vec<u8>, forge: fn(&mut Bench, &[u8]) -> Option<Input>) -> Self {
        let bench = Bench::new();
        Self { began_at: bench.certified().height, bench, samples: 0, draw, forge }
    }

    fn tick(&mut self, tick: u32) {
        if tick == TICKS_PER_BENCH {
            assert!(self.bench.certified().height >= self.began_at.plus(10), "the victim has stalled");
            *self = Self::new(self.draw, self.forge);
        } else if tick.is_multiple_of(TICKS_PER_STIR) {
            self.bench.stir();
        }
        self.bench.run(1);
    }
}

impl Target for Live {
    fn sample(&mut self, rng: &mut Rng) -> Vec<u8> {
        self.samples += 1;
        if self.samples.is_multiple_of(SAMPLES_PER_TICK) {
            self.tick(self.samples / SAMPLES_PER_TICK);
        }
        (self.draw)(&self.bench, rng)
    }

    fn feed(&mut self, input: &[u8]) -> bool {
        (self.forge)(&mut self.bench, input).map(|input| self.bench.feed(input)).is_some()
    }
}

fn as_peer(bench: &mut Bench, input: &[u8]) -> Option<Input> {
    let mut message = decode(input).ok()?;
    let crosses = matches!(message, PeerMessage::Stream(_));
    let liar = &bench.identities[if crosses { FOREIGN_LIAR } else { LIAR }];
    // The rest keep their bad signatures.
    if !input.iter().fold(0u8, |sum, byte| sum.wrapping_add(*byte)).is_multiple_of(8) {
        match &mut message {
            PeerMessage::Consensus(_, Message::Vote(vote)) => *vote = vote.ballot.sign(liar),
            PeerMessage::Consensus(_, Message::Proposal(proposal)) => {
                proposal.block.maker = liar.node.index;
                *proposal = Proposal::sign(proposal.block.clone(), liar);
            }
            PeerMessage::HeaderShare(it) => {
                let signed = it.header.message(liar.network);
                it.share = liar.certifying.sign(&signed);
                it.signature = liar
                    .voting
                    .sign(Endorsement::NAMESPACE, &Endorsement::message(liar.network, it.epoch, &it.header));
            }
            PeerMessage::DrawShare(height, share) => {
                *share = liar.certifying.sign(&Draw::message(
                    liar.network,
                    SubnetId(0),
                    *height,
                    Default::default(),
                ));
            }
            _ => {}
        }
    }
    Some(Input::Peer(liar.node, message))
}

/// Each call comes from a new client, so that its damaged script is really run.
fn as_client(bench: &mut Bench, input: &[u8]) -> Option<Input> {
    let mut requests: Vec<Request> = decode(input).ok()?;
    for request in &mut requests {
        if let Request::Call(call) = request {
            let (network, cell, nonce) = (call.network(), call.cell(), call.nonce());
            let unsigned = Call { network, cell, nonce, method: call.method(), args: call.args() };
            *call = unsigned.sign(&bench.new_client()).expect("it parsed, so it is within the limits");
        }
    }
    Some(Input::Requests(ConnectionId::local(input.len() as u64 % 8), requests))
}
