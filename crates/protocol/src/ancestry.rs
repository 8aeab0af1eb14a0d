//! Rule `catch-up.same-chain`. What a state remembers of its chain, so that anyone who holds blocks can tell whether they lead to it.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::SUBNET_NODES_MAX;
use crate::{Block, Height, Malformed, NodeIndex, Provenance, Time, TimeGaps, decode, keys};

/// One run of a maker's process, and how far it has taken part in a chain.
///
/// A subnet goes back only by starting its nodes on other disks. So no incarnation makes blocks on both sides of a fork, whatever the
/// clocks say and however short the stop was.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Incarnation {
    /// See [`Block::incarnation`]. It is only compared for equality.
    pub id: Time,
    /// The height of its latest block.
    pub height: Height,
}

impl Incarnation {
    /// How many a state keeps for each maker, beside the latest. A liar can push out only its own.
    pub const EARLIER_MAX: usize = 1024;

    /// `None` for a block that no maker proposed, or that is older than protocol version 14.
    pub fn of(block: &Block) -> Option<Self> {
        (block.incarnation != Time::default()).then_some(Self { id: block.incarnation, height: block.height })
    }
}

/// Whether a chain has a block. The answers are ordered, so the least of those for several blocks is the answer for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Presence {
    Absent,
    /// The block names no incarnation, the state has forgotten that part of its maker's list, or too few makers speak for it.
    Unknown,
    Present,
}

/// Each maker's last incarnations in a chain, oldest first, for those who have no room for all of its [`Ancestry`].
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LastIncarnations(BTreeMap<NodeIndex, Vec<Incarnation>>);

impl LastIncarnations {
    /// The makers share these equally.
    const COUNT_MAX: usize = 512;

    pub fn of(Ancestry { incarnations, .. }: &Ancestry) -> Self {
        let last = |all: &[Incarnation]| {
            all[all.len().saturating_sub(Self::COUNT_MAX / incarnations.len())..].to_vec()
        };
        Self(incarnations.iter().map(|(maker, all)| (*maker, last(all))).collect())
    }

    /// Whether they show that the chain has this block.
    pub fn show(&self, Provenance { maker, incarnation, height }: Provenance) -> bool {
        self.0
            .get(&maker)
            .and_then(|all| all.iter().find(|it| it.height >= height))
            .is_some_and(|it| it.id == incarnation)
    }
}

/// Where a chain went on from a backup. Its first block after the restore is at one of these heights, or between them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fork {
    pub lowest: Height,
    pub highest: Height,
}

impl Fork {
    const COUNT_MAX: usize = 64;

    pub fn union(self, other: Self) -> Self {
        Self { lowest: self.lowest.min(other.lowest), highest: self.highest.max(other.highest) }
    }

    /// If the list is full, its two oldest become one, so that no fork is forgotten.
    pub fn add_to(self, forks: &mut Vec<Self>) {
        if !forks.contains(&self) {
            forks.push(self);
        }
        if forks.len() > Self::COUNT_MAX {
            let oldest = forks.remove(0);
            forks[0] = forks[0].union(oldest);
        }
    }
}

/// The rows of [`keys::ancestry`] in one state.
pub struct Ancestry {
    pub gaps: TimeGaps,
    /// Each maker's, oldest first.
    incarnations: BTreeMap<NodeIndex, Vec<Incarnation>>,
    forks: Vec<Fork>,
}

impl Ancestry {
    pub fn read<E: From<Malformed>>(
        mut row: impl FnMut(&[u8]) -> Result<Option<Vec<u8>>, E>,
    ) -> Result<Self, E> {
        let gaps = row(&keys::time_gaps())?.as_deref().map(decode).transpose()?.unwrap_or_default();
        let mut incarnations = BTreeMap::new();
        for maker in (0..SUBNET_NODES_MAX as u8).map(NodeIndex) {
            let Some(latest) = row(&keys::latest_incarnation(maker))? else { continue };
            let earlier = row(&keys::earlier_incarnations(maker))?;
            let mut all: Vec<Incarnation> = earlier.as_deref().map(decode).transpose()?.unwrap_or_default();
            all.push(decode(&latest)?);
            incarnations.insert(maker, all);
        }
        let forks = row(&keys::forks())?.as_deref().map(decode).transpose()?.unwrap_or_default();
        Ok(Self { gaps, incarnations, forks })
    }

    /// Each maker's latest block in the chain.
    pub fn latest(&self) -> impl Iterator<Item = (NodeIndex, Incarnation)> {
        self.incarnations.iter().filter_map(|(maker, all)| Some((*maker, *all.last()?)))
    }

    /// Whether the chain surely lacks this block, which must be no higher than the state.
    pub fn lacks(&self, block: &Block) -> bool {
        self.gaps.contains(block.time)
            || Incarnation::of(block).is_some_and(|made| self.presence(block.maker, made) == Presence::Absent)
    }

    /// Whether the chain has the block that this incarnation made at this height, which must be no higher than the state.
    pub fn presence(&self, maker: NodeIndex, made: Incarnation) -> Presence {
        let all = self.incarnations.get(&maker).map_or(&[][..], Vec::as_slice);
        let index = all.partition_point(|it| it.height < made.height);
        if all.get(index).is_some_and(|it| it.id == made.id) {
            Presence::Present
        } else if index == 0 && all.len() > Incarnation::EARLIER_MAX {
            Presence::Unknown
        } else {
            Presence::Absent
        }
    }

    /// Whether the chain has all the blocks of another, in which these are the makers' latest.
    ///
    /// The newest speaks for all. A liar can make the state forget its own, so it is also enough that the incarnations of over
    /// `faults` makers went on past it: one of those would have seen the fork from both sides.
    ///
    /// But a liar, or a node that ran on through a restore, has one incarnation on both sides. So blocks above a restore count only
    /// if over `faults` makers have made some.
    pub fn presence_of_chain(&self, latest: &[(NodeIndex, Incarnation)], faults: usize) -> Presence {
        let Some(&(maker, newest)) = latest.iter().max_by_key(|(_, made)| made.height) else {
            return Presence::Unknown;
        };
        let went_on = |(maker, made): &&(NodeIndex, Incarnation)| {
            self.presence(*maker, Incarnation { height: newest.height, ..*made }) == Presence::Present
        };
        let is_in_doubt = |fork: &Fork| {
            let is_past = |(maker, made): &&(NodeIndex, Incarnation)| {
                made.height >= fork.highest && self.presence(*maker, *made) == Presence::Present
            };
            newest.height >= fork.lowest && latest.iter().filter(is_past).count() <= faults
        };
        if latest.iter().any(|(maker, made)| self.presence(*maker, *made) == Presence::Absent) {
            Presence::Absent
        } else if latest.iter().filter(went_on).count() > faults {
            Presence::Present
        } else if self.forks.iter().any(is_in_doubt) {
            Presence::Unknown
        } else {
            self.presence(maker, newest)
        }
    }
}
