//! One strategy against one subnet under a steady load, measured by how long the clients wait.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use fastrand::Rng;
use tess_consensus::Message;
use tess_failpoints::Failpoint;
use tess_liar::Strategy;
use tess_protocol::api::Request;
use tess_protocol::{BatchId, CellId, Height, NodeIndex, Time};
use tess_replica::PeerMessage;

use crate::threads::Happening;
use crate::{LinkModel, Sending, Setup, Sim};

/// How often clients call, and the subnet is looked at.
const STEP: Duration = Duration::from_millis(10);
/// How long the subnet runs under load before the liars begin.
const WARM_UP: Duration = Duration::from_secs(1);

/// A subnet on a 30 ms round trip, some of whose nodes turn to a strategy while clients keep calling.
#[derive(Clone, Copy, Debug)]
pub struct Contest {
    pub strategy: Strategy,
    pub nodes: u8,
    pub liars: u8,
    /// Chooses the liars and the network's jitter.
    pub seed: u64,
    pub duration: Duration,
    /// How long the liars have the subnet to themselves before that.
    pub quiet: Duration,
    /// A multiple of 100.
    pub calls_per_s: usize,
    /// Whether a stranger sends each honest node a call of 16 KB once a second. Those calls are not timed.
    pub has_large_calls: bool,
    pub link_mbit_s: u32,
    /// A fix that is taken out, to show that the contest would notice.
    pub failpoint: Option<Failpoint>,
}

/// What the clients and one honest node saw of a [`Contest`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waits {
    /// A call that has no answer yet counts as having waited until the end.
    pub p50: Duration,
    pub p99: Duration,
    pub blocks: usize,
    pub blocks_of_liars: usize,
    pub longest_without_finalizing: Duration,
    /// The most by which a block's time was behind the clock when it was finalized.
    pub block_time_behind: Duration,
    /// The bytes of batches that honest nodes served each other, and the same if each node had got each batch only once.
    pub bytes_served: usize,
    pub bytes_needed: usize,
    /// The bytes of the batches that any proposed block named, and that were finalized. Each batch counts once.
    pub bytes_named: usize,
    pub bytes_finalized: usize,
}

impl Contest {
    /// Four liars of thirteen, for ten seconds.
    pub fn new(strategy: Strategy) -> Self {
        Self {
            strategy,
            nodes: 13,
            liars: 4,
            seed: 0,
            duration: Duration::from_secs(10),
            quiet: Duration::ZERO,
            calls_per_s: 100,
            has_large_calls: false,
            link_mbit_s: LinkModel::default().link_mbit_s,
            failpoint: None,
        }
    }

    /// # Panics
    /// If the liars break a promise of safety.
    pub fn run(&self) -> Waits {
        let Self { strategy, nodes, liars, seed, duration, quiet, link_mbit_s, failpoint, .. } = *self;
        let link_model = LinkModel { link_mbit_s, ..LinkModel::default() };
        let mut sim = Sim::new(Setup {
            nodes,
            seed,
            failpoint,
            real_signatures: false,
            link_model,
            ..Setup::default()
        });
        let cell = sim.install_probe(0, 1);
        sim.install_costly_cell(0);
        let mut order: Vec<_> = (0..usize::from(nodes)).collect();
        Rng::with_seed(seed).shuffle(&mut order);
        let (coalition, honest) = order.split_at(liars.into());
        let witness = *honest.iter().max().expect("some node is honest");
        let traffic =
            Rc::new(RefCell::new(BatchTraffic { honest: honest.to_vec(), ..BatchTraffic::default() }));
        let recorded = traffic.clone();
        sim.meddle(move |sending| recorded.borrow_mut().note(sending));

        let begins = sim.now() + WARM_UP;
        let (mut open, mut waits, mut chain) = (Vec::new(), Vec::new(), ChainWatch::new(begins));
        while sim.now() < begins + quiet + duration {
            if sim.now() == begins {
                sim.collude(coalition, strategy);
            }
            if !(begins..begins + quiet).contains(&sim.now()) {
                for _ in 0..self.calls_per_s / 100 {
                    let client = sim.new_client();
                    open.push((sim.now(), sim.begin_call(&client, cell, "add", &1u64)));
                }
            }
            if self.has_large_calls && sim.now() > begins && sim.now().since(begins).subsec_nanos() == 0 {
                honest.iter().for_each(|node| send_large_call(&mut sim, *node, cell));
            }
            sim.run_for(STEP);
            let answered = open.extract_if(.., |(_, ticket)| matches!(ticket.answer(), Some(Ok(_))));
            waits.extend(answered.map(|(sent, _)| sim.now().since(sent)));
            chain.look(&sim, witness);
        }
        waits.extend(open.iter().map(|(sent, _)| sim.now().since(*sent)));
        waits.sort();
        let BatchTraffic { served, sizes, named, .. } = traffic.take();
        Waits {
            p50: waits[waits.len() / 2],
            p99: waits[waits.len() * 99 / 100],
            blocks: chain.makers.len(),
            blocks_of_liars: chain.makers.values().filter(|it| coalition.contains(&it.0.into())).count(),
            longest_without_finalizing: chain.longest_pause,
            block_time_behind: chain.time_behind,
            bytes_served: served.iter().map(|((_, _, bytes), copies)| bytes * copies).sum(),
            bytes_needed: served.keys().map(|(_, _, bytes)| bytes).sum(),
            bytes_named: named.iter().filter_map(|batch| sizes.get(batch)).sum(),
            bytes_finalized: chain.bytes,
        }
    }
}

fn send_large_call(sim: &mut Sim, node: usize, cell: CellId) {
    let client = sim.new_client();
    let call = sim.sign(&client, cell, "none", &[0; 16_000]);
    sim.schedule_for(node, sim.now(), Happening::Requests(vec![Request::Call(call)]));
}

/// What the messages between nodes show of batches.
#[derive(Default)]
struct BatchTraffic {
    honest: Vec<usize>,
    /// How many copies of each batch, of what size, each honest node has been served by the others.
    served: BTreeMap<(NodeIndex, BatchId, usize), usize>,
    sizes: BTreeMap<BatchId, usize>,
    named: BTreeSet<BatchId>,
}

impl BatchTraffic {
    fn note(&mut self, Sending { from, to, message, .. }: &Sending) {
        match message {
            PeerMessage::Consensus(_, Message::Proposal(proposal)) => {
                self.named.extend(&proposal.block.payload.batches)
            }
            PeerMessage::Batch(batch) => _ = self.sizes.insert(batch.id(), batch.size()),
            PeerMessage::Batches(batches) => {
                self.sizes.extend(batches.iter().map(|batch| (batch.id(), batch.size())));
                if self.honest.contains(from)
                    && let Some(to) = to.iter().find(|to| self.honest.contains(&to.0.into()))
                {
                    for batch in batches {
                        *self.served.entry((to, batch.id(), batch.size())).or_default() += 1;
                    }
                }
            }
            _ => {}
        }
    }
}

/// Follows one node's chain through its status.
struct ChainWatch {
    makers: BTreeMap<Height, NodeIndex>,
    finalized: Height,
    finalized_at: Time,
    longest_pause: Duration,
    time_behind: Duration,
    bytes: usize,
}

impl ChainWatch {
    fn new(from: Time) -> Self {
        Self {
            makers: BTreeMap::new(),
            finalized: Height::GENESIS,
            finalized_at: from,
            longest_pause: Duration::ZERO,
            time_behind: Duration::ZERO,
            bytes: 0,
        }
    }

    fn look(&mut self, sim: &Sim, node: usize) {
        let (now, Some(status)) = (sim.now(), sim.status(node)) else { return };
        self.longest_pause = self.longest_pause.max(now.since(self.finalized_at));
        if now >= self.finalized_at && status.finalized > self.finalized {
            (self.finalized, self.finalized_at) = (status.finalized, now);
            self.makers.extend(status.rounds.iter().filter_map(|round| Some((round.height, round.winner?))));
            let bytes = status.metrics.iter().find(|(name, _)| name == "tess_finalized_bytes_total");
            self.bytes = bytes.map_or(0, |(_, bytes)| *bytes as usize);
            let newest = status.rounds.iter().find(|round| round.height == status.finalized);
            self.time_behind = self.time_behind.max(newest.map_or(Duration::ZERO, |it| now.since(it.time)));
        }
    }
}
