//! One subnet, as a single replica that is always right.

use std::sync::Arc;

use tess_crypto::{Hash, PublicKey, threshold};
use tess_execution::{Executed, Executor, Summary};
use tess_protocol::Epoch;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::*;
use tess_routing::StreamHead;
use tess_state::State;

pub(crate) struct Subnet {
    pub(crate) id: SubnetId,
    pub(crate) state: State,
    pub(crate) summary: Summary,
    /// For the next block.
    pub(crate) calls: Vec<SignedCall>,
    pub(crate) is_cut_off: bool,
    executor: Executor,
}

impl Subnet {
    pub(crate) fn new(network: Arc<Network>, id: SubnetId) -> Self {
        let (mut executor, mut state) = (Executor::new(network, id, None), State::in_memory());
        let summary = executor.summary(&mut state);
        Self { id, state, summary, calls: Vec::new(), is_cut_off: false, executor }
    }

    /// Read afresh, because a call that was turned away has used none.
    pub(crate) fn next_nonce(&mut self, cell: CellId, client: PublicKey) -> Nonce {
        let used = self.state.get(&keys::nonce(cell, &client)).and_then(|bytes| decode(bytes).ok());
        let waiting = self.calls.iter().filter(|call| call.cell() == cell && call.sender() == client);
        Nonce(used.unwrap_or(0u64) + waiting.count() as u64)
    }

    /// Whether a block would find something to do, parcels aside.
    pub(crate) fn has_work(&self, now: Time) -> bool {
        let Summary { has_backlog, draw_wanted, next_timer, .. } = self.summary;
        !self.calls.is_empty()
            || has_backlog
            || draw_wanted.is_some()
            || next_timer.is_some_and(|at| at <= now)
    }

    pub(crate) fn has_news_for(&self, other: &Self) -> bool {
        let (ours, theirs) = (self.head(other.id), other.head(self.id));
        let is_news = ours.sent > theirs.received || ours.received > theirs.acknowledged;
        is_news && !self.is_cut_off && !other.is_cut_off
    }

    pub(crate) fn head(&self, peer: SubnetId) -> StreamHead {
        self.summary.streams.iter().find(|(id, _)| *id == peer).map(|(_, head)| *head).unwrap_or_default()
    }

    /// Unsigned, since signatures are checked before a block reaches the executor.
    pub(crate) fn parcel(&mut self, to: SubnetId, from_slice: u64) -> CertifiedSlice {
        let version = self.state.version(self.summary.block.height.0).expect("the newest state is held");
        let packed = tess_routing::pack(&version, to, from_slice);
        let (header, witness) =
            (self.header(version.root()), packed.expect("there is no disk to fail").0.into());
        let endorsement =
            Endorsement { epoch: Epoch::FIRST, header, signers: NodeSet::EMPTY, signatures: Vec::new() };
        CertifiedSlice { endorsement, witness }
    }

    pub(crate) fn witness(&mut self, keys: &[Vec<u8>]) -> (Header, Vec<u8>) {
        let version = self.state.version(self.summary.block.height.0).expect("the newest state is held");
        let ranges = Vec::from_iter(keys.iter().cloned().map(keys::KeyRange::only));
        let witness = version.witness(&Vec::from_iter(ranges.iter().map(|it| it.bounds())), usize::MAX);
        (self.header(version.root()), witness.expect("there is no disk to fail"))
    }

    fn header(&self, root: Hash) -> Header {
        let Block { height, time, .. } = self.summary.block;
        Header { subnet: self.id, height, time, block: self.summary.block.hash(), root }
    }

    pub(crate) fn execute(&mut self, time: Time, parcels: &[CertifiedSlice], seed: u64) -> Executed {
        let draw = self.summary.draw_wanted.map(|(height, block)| {
            let mut signature = threshold::Signature([0; 48]);
            signature.0[..32].copy_from_slice(&Hash::of(&encode(&(seed, self.id, height))).0);
            Draw { height, block, signature }
        });
        let batch = Batch::seal(0, &std::mem::take(&mut self.calls), parcels, draw.as_slice());
        let parent = &self.summary.block;
        let payload = Payload { batches: vec![batch.id()], gas: BLOCK_GAS_MAX };
        let block = Block {
            height: parent.height.next(),
            parent: parent.hash(),
            time,
            payload,
            incarnation: Time(1),
            ..Block::default()
        };
        let finalized = FinalizedBlock { block, batches: vec![Arc::new(batch)] };
        let executed = self.executor.execute(&mut self.state, &finalized).expect("there is no disk to fail");
        self.summary = executed.summary.clone();
        executed
    }

    /// Those of the newest block.
    pub(crate) fn outcomes(&mut self) -> Vec<Outcome> {
        let height = self.summary.block.height;
        let chunk = |index| decode::<OutcomeChunk>(self.state.get(&keys::outcome_chunk(height, index))?).ok();
        (0..).map_while(chunk).flat_map(|chunk| chunk.outcomes).collect()
    }
}
