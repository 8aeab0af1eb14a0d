//! How quickly each node executes, and so how quickly a quorum does. See journal/slow-machine.md.
//!
//! **`flow.speed`.** A certificate needs n - f nodes' execution, so a subnet goes at the speed of the slowest
//! of its quickest quorum. Each header share says how long its sender has taken for a unit of gas, in seven
//! of its last eight blocks, or in as many as took 500 ms. The slowest is left out, so that one pause does not
//! pass for a slow machine.
//!
//! The *needed speed* is the (n - f)-th quickest. A node that has sent no share for four certificates and 200 ms,
//! or for two and a second, counts as the slowest, unless it had signed those heights. So liars can lower that speed no further
//! than to an honest node's, as they could by falling silent. A block's *cost* is what it takes at that speed, or what it took here if that is more.
//! `admission.window`, `making.room` and `gas.long-rounds` go by that cost. A node is *slow* if it takes
//! twice as long as the median node.
//!
//! **`flow.relief`.** A slow node asks for *relief* in its shares if it is no slower than the needed speed,
//! and executes for over a quarter of the time. It goes on asking for 2 s after that was last so. While at
//! most f nodes ask, they make no blocks unless the others fail to (`making.turn`), check no peers' batches
//! (`checkers.teams`), carry no streams (`streams.carriers`), and hold back no vote for lack of room
//! (`vote.follow`). Whoever asks falsely only leaves undone what it could leave undone anyway.

use std::collections::VecDeque;
use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_failpoints::probe;
use tess_protocol::{Height, NodeIndex, NodeSet, Subnet, Time};

const BLOCKS_RECENT: usize = 8;
/// Fewer are enough once they have taken this long. Eight full blocks take a slow node five seconds.
const MEASURED_TIME: Duration = Duration::from_millis(500);
/// A block takes some time without any gas, which would otherwise make an idle node look slow.
const BLOCK_GAS_MIN: u64 = 1_000_000;
/// A node that keeps up sends a share for each certificate, however far away it is.
const ABSENT_AFTER_HEIGHTS: u64 = 3;
/// Liars that hold their shares back can make any number of certificates come at once, between two shares of such a node.
const PRESENT_FOR: Duration = Duration::from_millis(200);
/// After this long it may have missed only one, since a slow node's certificates are far apart.
const ABSENT_AFTER: Duration = Duration::from_secs(1);
/// Rule `making.room`. It is enough to keep the needed node busy while the next block is agreed on.
const EXCESS_MAX: Duration = Duration::from_millis(500);
const SLOWER_THAN_MEDIAN: u64 = 2;
/// Rule `flow.relief`.
const BUSY_PARTS: u32 = 4;
const RELIEF_LASTS: Duration = Duration::from_secs(2);

/// What a node says of its execution, with each header share.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Speed {
    pub micros_per_million_gas: u32,
    pub asks_for_relief: bool,
}

/// One block, as this node executed it.
#[derive(Clone, Copy)]
pub(super) struct Execution {
    pub(super) gas: u64,
    pub(super) took: Duration,
    /// From the block before it.
    pub(super) period: Duration,
}

/// A node's last share.
#[derive(Clone, Copy)]
struct Heard {
    speed: Speed,
    /// Its height, or the certified one when it came if that is higher.
    height: Height,
    at: Time,
}

/// Measures this node's speed, and holds what each node has last said of its own.
pub(crate) struct Speeds {
    me: NodeIndex,
    quorum: usize,
    recent: VecDeque<Execution>,
    /// This node is among them.
    heard: Vec<Option<Heard>>,
    /// The newest certificate's height, and when it came.
    certified: (Height, Time),
    relief_until: Time,
    /// By how much the cost of each uncertified block exceeds what it took here.
    excess: VecDeque<(Height, Duration)>,
}

impl Speeds {
    pub(super) fn new(me: NodeIndex, subnet: &Subnet) -> Self {
        let (recent, certified, relief_until, excess) = Default::default();
        let heard = vec![None; subnet.members.len()];
        Self { me, quorum: subnet.quorum(), recent, heard, certified, relief_until, excess }
    }

    /// Takes the height of this node's newest certificate.
    pub(crate) fn set_certified(&mut self, now: Time, height: Height) {
        self.certified = (height, now);
        self.excess.retain(|(uncertified, _)| *uncertified > height);
    }

    /// The replica goes on from a state that it did not reach by executing the last block.
    pub(super) fn restart(&mut self) {
        self.excess.clear();
    }

    /// Rule `making.room`. Whether the needed node has so much left to execute that it must be given no more.
    pub(super) fn is_quorum_behind(&self) -> bool {
        self.excess.iter().map(|(_, excess)| *excess).sum::<Duration>() > EXCESS_MAX
    }

    pub(crate) fn receive(&mut self, now: Time, from: NodeIndex, height: Height, speed: Speed) {
        self.heard[usize::from(from.0)] =
            Some(Heard { speed, height: height.max(self.certified.0), at: now });
    }

    /// As of the last block.
    pub(crate) fn own(&self) -> Speed {
        self.heard[usize::from(self.me.0)].map(|it| it.speed).unwrap_or_default()
    }

    fn present(&self) -> impl Iterator<Item = (NodeIndex, Speed)> {
        (0..).map(NodeIndex).zip(&self.heard).filter_map(|(node, heard)| {
            let (Heard { speed, height, at }, (certified, certified_at)) = ((*heard)?, self.certified);
            let silence = certified_at.since(at);
            let missed_max = if silence < ABSENT_AFTER { ABSENT_AFTER_HEIGHTS } else { 1 };
            (node == self.me || silence < PRESENT_FOR || certified.above(height) <= missed_max)
                .then_some((node, speed))
        })
    }

    /// Rule `flow.relief`.
    pub(crate) fn relieved(&self) -> NodeSet {
        let asking = self.present().filter(|(_, speed)| speed.asks_for_relief);
        let asking = NodeSet::from_iter(asking.map(|(node, _)| node));
        if asking.len() <= self.heard.len() - self.quorum { asking } else { NodeSet::EMPTY }
    }

    /// Whether this node has taken twice as long as the median node, over all of its recent blocks. Peers that have fallen silent
    /// count too, since the subnet may be stalled.
    fn is_slow(&self) -> bool {
        let mut all = Vec::from_iter(self.heard.iter().flatten().map(|it| it.speed.micros_per_million_gas));
        all.sort_unstable();
        self.recent.len() == BLOCKS_RECENT
            && u64::from(self.own().micros_per_million_gas)
                > SLOWER_THAN_MEDIAN * u64::from(all[all.len() / 2])
    }

    /// Rule `snapshot.when`. What so much gas takes this node, if it is slow.
    pub(super) fn time_if_slow(&self, gas: u64) -> Option<Duration> {
        self.is_slow().then(|| time_for(gas, self.own().micros_per_million_gas))
    }

    /// Returns the block's cost.
    pub(super) fn executed(&mut self, now: Time, height: Height, block: Execution) -> Duration {
        if self.recent.len() == BLOCKS_RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(block);
        let slowest =
            self.recent.iter().enumerate().max_by_key(|(_, it)| micros_per_million_gas(it.took, it.gas));
        let usual =
            self.recent.iter().enumerate().filter(|(index, _)| Some(*index) != slowest.map(|it| it.0));
        let (mut gas, mut took, mut period) = (0, Duration::ZERO, Duration::ZERO);
        for (_, block) in usual.rev() {
            (gas, took, period) =
                (gas + block.gas.max(BLOCK_GAS_MIN), took + block.took, period + block.period);
            if took >= MEASURED_TIME {
                break;
            }
        }
        let own = micros_per_million_gas(took, gas);
        self.receive(now, self.me, height, Speed { micros_per_million_gas: own, asks_for_relief: false });

        let mut all = Vec::from_iter(self.present().map(|(_, speed)| speed.micros_per_million_gas));
        all.sort_unstable();
        let needed = all.get(self.quorum - 1).copied();
        if Some(own) <= needed && took * BUSY_PARTS > period && self.is_slow() {
            probe!("flow: a slow node that is needed asks for relief");
            self.relief_until = now + RELIEF_LASTS;
        }
        self.receive(
            now,
            self.me,
            height,
            Speed { micros_per_million_gas: own, asks_for_relief: now < self.relief_until },
        );

        let cost = block.took.max(time_for(block.gas, needed.unwrap_or(0)));
        if self.excess.len() == BLOCKS_RECENT {
            self.excess.pop_front();
        }
        self.excess.push_back((height, cost - block.took));
        cost
    }
}

fn time_for(gas: u64, micros_per_million_gas: u32) -> Duration {
    Duration::from_micros(gas.saturating_mul(micros_per_million_gas.into()) / 1_000_000)
}

fn micros_per_million_gas(took: Duration, gas: u64) -> u32 {
    (took.as_micros() * 1_000_000 / u128::from(gas.max(BLOCK_GAS_MIN))).try_into().unwrap_or(u32::MAX)
}

#[cfg(test)]
mod tests {
    use tess_crypto::SecretKey;
    use tess_protocol::{Addresses, Network};

    use super::*;

    const MS: Duration = Duration::from_millis(1);

    /// Node 0 of 13, which runs blocks of 10 million gas every 50 ms.
    struct Node(Speeds, Time);

    impl Node {
        fn new() -> Self {
            let operator = SecretKey::from_seed([0; 32]).public();
            let (network, _) = Network::deal([0; 32], operator, 1, 13, |_| Addresses::default());
            Self(Speeds::new(NodeIndex(0), &network.subnets[0]), Time(0))
        }

        /// Nodes 1 and up say that a block takes them so many ms. Returns the last one's cost in ms.
        fn play(&mut self, blocks: usize, took_ms: u32, peers_ms: &[u32]) -> u128 {
            let block = Execution { gas: 10_000_000, took: took_ms * MS, period: 50 * MS };
            let play_one = |_| {
                for (peer, ms) in (1..).zip(peers_ms) {
                    let speed = Speed { micros_per_million_gas: ms * 100, asks_for_relief: false };
                    self.0.receive(self.1, NodeIndex(peer), self.0.certified.0, speed);
                }
                self.0.set_certified(self.1, self.0.certified.0.next());
                self.1 = self.1 + block.period;
                self.0.executed(self.1, self.0.certified.0.next(), block).as_millis()
            };
            Vec::from_iter((0..blocks).map(play_one))[blocks - 1]
        }
    }

    #[test]
    fn a_slow_node_sets_the_cost_only_while_the_quorum_needs_it() {
        let (mut node, peers) = (Node::new(), [40, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10, 10]);

        assert_eq!([12, 9, 8, 12].map(|running| node.play(4, 10, &peers[..running])), [10, 10, 40, 10]);
    }

    #[test]
    fn quick_nodes_that_wait_for_the_slow_one_are_not_taken_for_absent() {
        let mut node = Node::new();
        node.play(4, 10, &[40, 10, 10, 10, 10, 10, 10, 10]);
        let speed = Speed { micros_per_million_gas: 1_000, asks_for_relief: false };
        (2..9).for_each(|peer| node.0.receive(node.1, NodeIndex(peer), Height(11), speed));

        assert_eq!(node.play(7, 10, &[40]), 40);
    }

    #[test]
    fn four_liars_raise_the_cost_no_further_than_the_slowest_honest_node_does() {
        let peers = [15, 10, 10, 10, 10, 10, 10, 10, 9_999, 9_999, 9_999, 9_999];

        assert_eq!(Node::new().play(10, 10, &peers), 15);
    }

    /// Bug 4701.
    #[test]
    fn nor_do_they_by_completing_many_certificates_at_once() {
        let mut node = Node::new();
        node.play(10, 10, &[15, 10, 10, 10, 10, 10, 10, 10, 9_999, 9_999, 9_999, 9_999]);
        let (height, speed) = (node.0.certified.0.plus(6), node.0.heard[12].unwrap().speed);
        (9..13).for_each(|liar| node.0.receive(node.1, NodeIndex(liar), height, speed));
        let speed = node.0.heard[2].unwrap().speed;
        (2..9).for_each(|near| node.0.receive(node.1, NodeIndex(near), height, speed));

        node.0.set_certified(node.1, height);

        let block = Execution { gas: 10_000_000, took: 10 * MS, period: 50 * MS };
        assert_eq!(node.0.executed(node.1, height.next(), block), 15 * MS);
    }

    #[test]
    fn a_quorum_is_behind_only_by_what_uncertified_blocks_cost_it_more() {
        let is_behind_after_3_blocks = |took_ms, slowest_ms| {
            let mut node = Node::new();
            node.play(
                10,
                took_ms,
                &[slowest_ms, took_ms, took_ms, took_ms, took_ms, took_ms, took_ms, took_ms],
            );
            let block = Execution { gas: 10_000_000, took: took_ms * MS, period: 50 * MS };
            (2..4).for_each(|ahead| _ = node.0.executed(node.1, node.0.certified.0.plus(ahead), block));
            node.0.is_quorum_behind()
        };

        assert!(is_behind_after_3_blocks(100, 400));
        assert!(!is_behind_after_3_blocks(100, 200) && !is_behind_after_3_blocks(900, 900));
    }

    #[test]
    fn one_pause_is_no_slow_machine() {
        let mut node = Node::new();
        node.play(10, 10, &[10; 8]);

        node.play(1, 3_000, &[10; 8]);

        assert!(node.0.own().micros_per_million_gas == 1_000 && node.0.relieved().is_empty());
    }

    #[test]
    fn a_node_asks_for_relief_only_while_it_is_needed_and_busy_and_slower_than_most() {
        let asks = |took_ms, peers_ms: &[u32]| {
            let mut node = Node::new();
            node.play(10, took_ms, peers_ms);
            node.0.own().asks_for_relief
        };
        assert!(asks(40, &[10; 8]));
        assert!(!asks(40, &[10; 9]) && !asks(40, &[30; 8]) && !asks(8, &[2; 8]));

        let mut node = Node::new();
        node.play(10, 40, &[10; 8]);
        node.play(30, 10, &[10; 8]);
        assert_eq!(node.0.relieved(), NodeSet::only(NodeIndex(0)));
        node.play(20, 10, &[10; 8]);
        assert_eq!(node.0.relieved(), NodeSet::EMPTY);
    }
}
