//! Rules `ranks.order` and `ranks.opinions`: the beacon's order, with the makers that f + 1 others suspect, or that are
//! remote, moved to the end.
//!
//! The opinions are read from the chain being extended, so all nodes that extend one block agree on the ranks.
//! Among f + 1 makers one is honest, so liars alone cannot demote an honest maker.
//!
//! **`ranks.order`.** The nodes are ordered by the hash of the beacon, the height and their index. A node
//! that more than f of the parent block's opinions suspect is *demoted* to the end. At most f are demoted,
//! the most suspected first. A node's place is its *rank* for children of that parent.
//!
//! **`ranks.opinions`.** A block repeats its parent's *opinions*, except its own maker's and those older than
//! 4n heights, and may add a new one of its maker's. An opinion suspects at most f nodes: those that have
//! failed most of late, and then those that have ever been proven to equivocate.
//!
//! **`makers.remote`.** A node is *remote* if its round trip is a quarter longer than both the pace and the
//! median of the round trips that the nodes tell in their heartbeats. Its blocks would lengthen their rounds,
//! so its opinion names itself, if there is room. That demotes it until the opinion lapses, unless suspected
//! nodes take up the f places. No node can demote another in this way, and the beacon still orders the rest.
//! Liars can make a node seem remote only if some honest peer is really that far from it.

use std::cmp::Reverse;

use arrayvec::ArrayVec;
use tess_protocol::limits::SUBNET_NODES_MAX;
use tess_protocol::{Block, NodeIndex, NodeSet, Opinion, Rank};
use tess_signer::Committee;

/// An opinion lapses once its maker has gone this many heights for each node without renewing it.
const OPINION_HEIGHTS_PER_NODE: u64 = 4;

/// The order of makers for the children of one block.
pub(crate) struct Ranking(ArrayVec<NodeIndex, SUBNET_NODES_MAX>);

impl Ranking {
    /// `shuffle` is the beacon's order. For a round after that of `parent`'s children, the result is a forecast.
    pub(crate) fn new(shuffle: &[NodeIndex], parent: &Block, faults: usize) -> Self {
        Self(shuffle.iter().copied().collect()).with_last(demoted(parent, faults))
    }

    pub(crate) fn with_last(mut self, makers: NodeSet) -> Self {
        if !makers.is_empty() {
            self.0.sort_by_key(|maker| makers.contains(*maker));
        }
        self
    }

    pub(crate) fn first(&self) -> NodeIndex {
        self.0[0]
    }

    pub(crate) fn rank(&self, maker: NodeIndex) -> Rank {
        Rank(self.0.iter().take_while(|other| **other != maker).count() as u8)
    }

    pub(crate) fn into_makers(self) -> Vec<NodeIndex> {
        self.0.to_vec()
    }
}

/// Rule `ranks.order`. The makers that rank last after `block`: those that more than f others suspect, and then those that have named
/// themselves (`makers.remote`). They are f at most, so whatever has gone wrong, most of the nodes that rank first are honest.
pub fn demoted(block: &Block, faults: usize) -> NodeSet {
    let accusers =
        |node| block.opinions.iter().filter(|it| it.maker != node && it.suspects.contains(node)).count();
    let named = block.opinions.iter().fold(NodeSet::EMPTY, |named, opinion| named.union(opinion.suspects));
    let mut accused: Vec<_> = named.iter().filter(|node| accusers(*node) > faults).collect();
    accused.sort_by_key(|node| Reverse(accusers(*node)));
    let remote = block.opinions.iter().filter(|it| it.suspects.contains(it.maker)).map(|it| it.maker);
    accused.iter().copied().chain(remote.filter(|node| !accused.contains(node))).take(faults).collect()
}

/// Rule `ranks.opinions`. The opinions that a child of `parent` by `maker` must repeat: those of other makers that have not lapsed.
pub(crate) fn inherited(parent: &Block, maker: NodeIndex, committee: &Committee) -> Vec<Opinion> {
    let lifetime = OPINION_HEIGHTS_PER_NODE * committee.size as u64;
    let is_kept =
        |opinion: &&Opinion| opinion.maker != maker && parent.height.above(opinion.height) < lifetime;
    parent.opinions.iter().filter(is_kept).copied().collect()
}

/// Rule `ranks.opinions`. Whether `block` repeats the opinions that it must, and adds at most its maker's own.
pub(crate) fn opinions_follow(block: &Block, parent: &Block, committee: &Committee) -> bool {
    match block.opinions.strip_prefix(&inherited(parent, block.maker, committee)[..]) {
        Some([]) => true,
        Some([own]) => {
            (own.maker, own.height) == (block.maker, block.height) && own.suspects.len() <= committee.faults
        }
        _ => false,
    }
}
