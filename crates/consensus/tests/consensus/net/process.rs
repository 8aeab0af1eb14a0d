//! One node's process and disk, and a stand-in for the layers around consensus.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_consensus::{
    Ballot, Consensus, Message, Output, Payloads, Quorum, Record, SyncToken, Timing, Validity,
};
use tess_crypto::Hash;
use tess_peers::Peers;
use tess_protocol::{
    BatchId, Block, BlockHash, Height, Identity, Network, NodeIndex, NodeSet, Payload, Time,
};
use tess_signer::{Committee, Finalized, Proof, Signer};

use super::{Lie, ms};

const CHECKPOINT_HEIGHTS: u64 = 16;

#[derive(Clone, Default)]
pub(crate) struct Disk {
    pub(crate) checkpoint: State,
    pub(crate) log: Vec<Record>,
    /// How much of the log would outlive a power cut.
    pub(crate) durable: usize,
}

#[derive(Clone, Default)]
pub(crate) struct State {
    pub(crate) block: Block,
    calls_done: usize,
}

pub(crate) struct Process {
    pub(crate) node: NodeIndex,
    pub(crate) consensus: Option<Consensus>,
    pub(crate) disk: Disk,
    pub(crate) state: State,
    pub(crate) lie: Option<Lie>,
    /// Added to all that it sends.
    pub(crate) delay: Duration,
    /// It runs for only 25 ms of each 100.
    pub(crate) is_throttled: bool,
    /// Added to each of its syncs.
    pub(crate) sync_delay: Duration,
    pub(crate) has_lost_its_batches: bool,
    pub(crate) has_room: bool,
    pub(crate) clock_ahead: Duration,
    /// It is never told of calls, but learns of those that it is asked to check.
    pub(crate) is_uninformed: bool,
    calls_known: usize,
    /// How many blocks carry a payload in the chain up to each that it has logged.
    payloads_up_to: BTreeMap<BlockHash, usize>,
    peers: Option<Peers>,
    pub(super) life: u32,
    pub(super) wakes_at: Time,
}

impl Process {
    pub(super) fn new(node: NodeIndex) -> Self {
        Self {
            node,
            consensus: None,
            disk: Disk::default(),
            state: State::default(),
            lie: None,
            delay: Duration::ZERO,
            is_throttled: false,
            sync_delay: Duration::ZERO,
            has_lost_its_batches: false,
            has_room: true,
            clock_ahead: Duration::ZERO,
            is_uninformed: false,
            calls_known: 0,
            payloads_up_to: BTreeMap::new(),
            peers: None,
            life: 0,
            wakes_at: Time::NEVER,
        }
    }

    /// Replaces the state with a peer's, as a snapshot would.
    pub(crate) fn jump(&mut self, now: Time, state: State, identities: &[Identity]) {
        let consensus = self.consensus.as_mut().expect("it is running");
        let proof = prove_final(&state.block, consensus.signer().committee(), identities);
        consensus.jump(now, state.block.clone(), proof);
        (self.disk.checkpoint, self.state) = (state.clone(), state);
        self.wake(now);
    }

    pub(super) fn start(
        &mut self,
        network: Arc<Network>,
        identities: &[Identity],
        timing: Timing,
        now: Time,
    ) {
        if self.consensus.is_none() {
            self.state = self.disk.checkpoint.clone();
            let (base, records) = (self.state.block.clone(), self.disk.log.clone());
            self.peers = Some(Peers::default());
            let identity = &identities[usize::from(self.node.0)];
            let signer = Signer::new(network, identity, records.iter().filter_map(Record::mark).max(), now);
            let proof = prove_final(&base, signer.committee(), identities);
            self.consensus =
                Some(Consensus::new(signer, identity.beacon.clone(), timing, (base, proof), records, now));
            self.wake(now);
        }
    }

    pub(super) fn power_off(&mut self, rng: &mut fastrand::Rng) {
        self.disk.durable = rng.usize(self.disk.durable..=self.disk.log.len());
        self.disk.log.truncate(self.disk.durable);
        (self.consensus, self.wakes_at, self.life) = (None, Time::NEVER, self.life + 1);
    }

    pub(super) fn heal(&mut self) {
        (self.lie, self.delay, self.is_throttled) = (None, Duration::ZERO, false);
    }

    pub(super) fn wake(&mut self, time: Time) {
        let phase = (time.0 + u64::from(self.node.0) * 7_000) % 100_000;
        let frozen = if self.is_throttled && phase >= 25_000 { 100_000 - phase } else { 0 };
        if self.consensus.is_some() {
            self.wakes_at = self.wakes_at.min(time + Duration::from_micros(frozen));
        }
    }

    pub(super) fn handle(&mut self, now: Time, from: NodeIndex, message: Message) {
        if let Some(consensus) = &mut self.consensus {
            consensus.handle(now, from, message);
        }
        self.wake(now);
    }

    pub(super) fn synced(&mut self, now: Time, life: u32, token: SyncToken, records: usize) {
        if let Some(consensus) = self.consensus.as_mut().filter(|_| life == self.life) {
            self.disk.durable = self.disk.durable.max(records);
            consensus.synced(now, token);
            self.wake(now);
        }
    }

    pub(super) fn poll(&mut self, now: Time, calls: Calls) -> Vec<Output> {
        let known = if self.is_uninformed { self.calls_known } else { calls.0.len() };
        let arrivals = &calls.0[..known];
        let mut pool = Pool {
            known,
            arrivals,
            payloads_up_to: &self.payloads_up_to,
            done: self.state.calls_done,
            finalized: &self.state.block,
            lie: self.lie,
            is_empty: self.has_lost_its_batches,
            has_room: self.has_room,
        };
        let consensus = self.consensus.as_mut().expect("only running nodes wake");
        consensus.set_wall_clock(now, now + self.clock_ahead);
        let outputs = consensus.poll(now, &mut pool, self.peers.as_mut().expect("it has started"));
        self.calls_known = pool.known;
        let deadline = consensus.deadline();
        assert!(deadline > now || !outputs.is_empty(), "node {} would spin", self.node);
        assert!(deadline < now + ms(60_000), "node {} would sleep for ever", self.node);
        self.wakes_at = Time::NEVER;
        self.wake(deadline);
        outputs
    }

    pub(super) fn log(&mut self, record: Record) {
        if let Record::Adopted(chain) | Record::Outage(_, Some(chain)) = &record {
            // A gap holds only skip blocks, so the count carries across it.
            let mut count = 0;
            for block in &chain.blocks {
                let own = usize::from(!block.payload.is_empty());
                let below = self.payloads_up_to.get(&block.parent).copied().unwrap_or(count);
                count = *self.payloads_up_to.entry(block.hash()).or_insert(below + own);
            }
        }
        self.disk.log.push(record);
    }

    pub(super) fn apply(&mut self, block: Block) {
        self.state = State { calls_done: self.state.calls_done.max(calls_through(&block.payload)), block };
        // A checkpoint is synced after the log that leads up to it.
        if self.state.block.height.0.is_multiple_of(CHECKPOINT_HEIGHTS) {
            (self.disk.checkpoint, self.disk.durable) = (self.state.clone(), self.disk.log.len());
        }
    }
}

/// Stands in for the certificate that comes with a checkpoint or a snapshot.
fn prove_final(block: &Block, committee: &Committee, identities: &[Identity]) -> Finalized {
    let ballot = Ballot::confirm(block.height, block.hash());
    let signatures = identities.iter().map(|it| (it.node.index, ballot.sign(it).signature));
    match committee
        .check_quorum(&Quorum { ballot, signatures: signatures.take(committee.quorum()).collect() })
    {
        Some(Proof::Finalized(proof)) => proof,
        other => panic!("a quorum's finalization gave {other:?}"),
    }
}

/// When each call arrived.
pub(super) struct Calls<'a>(pub(super) &'a [Time]);

/// A payload is one batch, whose id is the number of calls that had arrived when it was made.
pub(super) fn calls_through(payload: &Payload) -> usize {
    let count =
        |batch: &BatchId| usize::from_le_bytes(*batch.0.0.first_chunk().expect("a hash is long enough"));
    payload.batches.first().map_or(0, count)
}

/// Ids that stand for batches which nobody can fetch, and for ones that fail their checks.
pub(super) const WITHHELD: BatchId = BatchId(Hash([0xee; 32]));
pub(super) const FORGED: BatchId = BatchId(Hash([0xff; 32]));

struct Pool<'a> {
    known: usize,
    arrivals: &'a [Time],
    payloads_up_to: &'a BTreeMap<BlockHash, usize>,
    done: usize,
    /// The last block that consensus has handed over.
    finalized: &'a Block,
    lie: Option<Lie>,
    is_empty: bool,
    has_room: bool,
}

impl Pool<'_> {
    fn proposed(&self, chain: &[&Block]) -> usize {
        chain.iter().map(|block| calls_through(&block.payload)).fold(self.done, usize::max)
    }
}

impl Payloads for Pool<'_> {
    fn expects_batch(&self, _: Duration) -> bool {
        false
    }

    fn has_busy_stream(&self, _: Height) -> bool {
        false
    }

    fn has_room(&self, _: Height) -> bool {
        self.has_room
    }

    fn omits_calls(&self, block: &Block, unfinalized: &[&Block], sent_by: Time) -> bool {
        let oldest_waiting = self.arrivals.get(self.proposed(unfinalized));
        block.payload.batches.is_empty() && oldest_waiting.is_some_and(|arrived| *arrived < sent_by)
    }

    fn has_work(&self, unfinalized: &[&Block]) -> bool {
        self.known > self.proposed(unfinalized)
    }

    fn make(&mut self, _: Time, unfinalized: &[&Block]) -> Payload {
        let follows = unfinalized.first().is_none_or(|block| block.height <= self.finalized.height.next());
        // Only empty blocks are left out of a chain, and only below its last 64.
        let up_to = |block: &Block| self.payloads_up_to.get(&block.hash());
        let shows_all_payloads = || {
            let logged = &unfinalized[..unfinalized.iter().rposition(|block| up_to(block).is_some())? + 1];
            let shown = logged.iter().filter(|block| !block.payload.is_empty()).count();
            Some(up_to(self.finalized).unwrap_or(&0) + shown >= *up_to(logged.last()?)?)
        };
        assert!(
            follows || unfinalized.len() >= 64 && shows_all_payloads() == Some(true),
            "a maker that is not shown a block would repeat its batches"
        );
        if !self.has_work(unfinalized) || self.lie == Some(Lie::Mute) {
            return Payload::default();
        }
        let mut id = [0; 32];
        id[..size_of::<usize>()].copy_from_slice(&self.known.to_le_bytes());
        Payload { batches: vec![BatchId(Hash(id))], gas: 1 }
    }

    fn check(&mut self, _: Time, Block { payload, .. }: &Block, _: NodeSet) -> Validity {
        match payload.batches[..] {
            _ if self.is_empty => Validity::Pending,
            [WITHHELD] => Validity::Pending,
            [FORGED] => Validity::Invalid,
            _ => {
                self.known = self.known.max(calls_through(payload));
                Validity::Valid
            }
        }
    }
}
