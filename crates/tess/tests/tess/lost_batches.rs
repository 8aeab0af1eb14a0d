//! The story of `testing/sim/tests/sim/lost_batches.rs` on real sockets. Of four nodes one lies, and one is down for a while.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use tess_consensus::{Ballot, Message, Proposal, Step};
use tess_disk::Disk;
use tess_node::{Build, Config, ControlMessage, Opened};
use tess_protocol::api::Status;
use tess_protocol::limits::BLOCK_GAS_MAX;
use tess_protocol::{Batch, Block, Epoch, Height, Identity, NodeId, Payload, Time};
use tess_replica::{Core, Effect, Input, PeerMessage, Proofs, Replica};
use tokio::time::timeout;

use crate::net::*;

/// Counts the blocks that have named a batch of their parent's rival.
struct Lying(Arc<AtomicU64>);

impl Build for Lying {
    fn open(&self, config: tess_replica::Config, disk: Arc<dyn Disk>, now: Time) -> anyhow::Result<Opened> {
        let key = config.identity.clone();
        let (replica, workers) = tess_replica::open(config, disk, now)?;
        Ok((Box::new(Liar { replica, key, bait: None, attempts: self.0.clone() }), workers))
    }
}

struct Liar {
    replica: Replica,
    key: Identity,
    /// The batch that it serves for its block of that height.
    bait: Option<(Height, Arc<Batch>)>,
    attempts: Arc<AtomicU64>,
}

impl Liar {
    fn in_place_of(&mut self, message: PeerMessage) -> Vec<PeerMessage> {
        let propose = |block: Block, batches| {
            let block = Block { payload: Payload { batches, gas: BLOCK_GAS_MAX }, ..block };
            PeerMessage::Consensus(Epoch::FIRST, Message::Proposal(Proposal::sign(block, &self.key)))
        };
        match (message, self.bait.clone()) {
            (PeerMessage::Consensus(_, Message::Proposal(Proposal { block, .. })), bait)
                if block.maker == self.key.node.index =>
            {
                match bait {
                    // Its answers to questions would repeat the block that it has replaced.
                    Some((height, _)) if height == block.height => Vec::new(),
                    Some((height, served)) if height.next() == block.height => {
                        let vote = Ballot::confirm(height, block.parent).sign(&self.key);
                        self.attempts.fetch_add(1, Ordering::Relaxed);
                        self.bait = Some((block.height, Arc::new(Batch::seal(0, &[], &[], &[]))));
                        vec![
                            PeerMessage::Consensus(Epoch::FIRST, Message::Vote(vote)),
                            propose(block, vec![served.id()]),
                        ]
                    }
                    _ => {
                        let [served, withheld] =
                            [0, 1].map(|n| Batch::seal(2 * block.height.0 + n, &[], &[], &[]));
                        let batches = vec![served.id(), withheld.id()];
                        self.bait = Some((block.height, Arc::new(served)));
                        vec![propose(block, batches)]
                    }
                }
            }
            // Its replica has made a rival, and will not vote to finalize. That leaves only the vote to confirm missing.
            (PeerMessage::Consensus(_, Message::Vote(vote)), Some((height, _)))
                if (vote.ballot.step, vote.ballot.height) == (Step::Notarize, height) =>
            {
                let votes = [vote, Ballot::finalize(height, vote.ballot.block).sign(&self.key)];
                votes.map(|vote| PeerMessage::Consensus(Epoch::FIRST, Message::Vote(vote))).into()
            }
            (PeerMessage::LacksBatches(ids), Some((_, served))) if ids.contains(&served.id()) => {
                vec![PeerMessage::Batches(vec![served])]
            }
            (message, _) => vec![message],
        }
    }
}

impl Core for Liar {
    fn poll(&mut self, now: Time) -> Vec<Effect> {
        let mut effects = Vec::new();
        for effect in self.replica.poll(now) {
            match effect {
                Effect::Send { subnet, to, message } => {
                    effects.extend(self.in_place_of(message).into_iter().map(|message| Effect::Send {
                        subnet,
                        to,
                        message,
                    }))
                }
                effect => effects.push(effect),
            }
        }
        effects
    }

    fn handle(&mut self, now: Time, input: Input) {
        self.replica.handle(now, input)
    }

    fn deadline(&self) -> Time {
        self.replica.deadline()
    }

    fn ready_for(&self, peer: NodeId) -> Time {
        self.replica.ready_for(peer)
    }

    fn status(&self, now: Time) -> Status {
        self.replica.status(now)
    }

    fn take_proofs(&mut self) -> Option<Box<dyn Proofs>> {
        self.replica.take_proofs()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_liar_cannot_have_a_block_finalized_whose_batch_nobody_holds() {
    let binary = tess_cluster::prebuilt().map_or(TESS.into(), |folder| folder.join("tess"));
    let net = Net::of_any_size(tess_cluster::Options::new(binary)).await;
    net.kill(2..4);
    let config = Config::read(&net.cluster.folder().config_file(node(3))).unwrap();
    let ((pipe, mut orders), attempts) = (io::pipe().unwrap(), Arc::new(AtomicU64::new(0)));
    let build = Lying(attempts.clone());
    let liar = thread::spawn(move || tess_node::serve(&config, &build, pipe.into()));
    writeln!(orders, "{}", serde_json::to_string(&ControlMessage::default()).unwrap()).unwrap();

    let (started, mut calls, mut saved) = (Instant::now(), 0, 0);
    while attempts.load(Ordering::Relaxed) < 5 && started.elapsed() < TIMEOUT {
        // A call that is slow for another reason must not end the attack.
        if let Ok(receipt) = timeout(Duration::from_secs(10), net.add(&user(calls), 1)).await {
            saved = sum(&receipt);
        }
        calls += 1;
    }
    println!("{saved} calls saved in {:.0?}, and {attempts:?} attempts", started.elapsed());
    drop(orders);
    liar.join().unwrap().unwrap();
    net.kill(0..2);
    net.start(0..4);

    let answer = timeout(Duration::from_secs(45), net.add(&user(u32::MAX - 1), 0)).await;
    let heights = |index| net.cluster.status(node(index)).map(|it| (it.finalized, it.executed)).ok();
    let heights = Vec::from_iter((0..4).map(heights));
    drop(net);
    assert!(answer.is_ok(), "four honest nodes answer nothing. Finalized and executed: {heights:?}");
}
