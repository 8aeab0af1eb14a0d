//! Rules B2 and B3: the beacon's order, with the makers that have been failing moved to the end.
//!
//! Who has been failing is read from the chain being extended, never from what this node saw: private suspicions
//! would differ, and split the votes.

use std::time::Duration;

use tess_protocol::{Block, Height, NodeIndex, Rank, Standings, Time};

/// At every height that is a multiple of this, one benched maker gets rank 0, to show whether it has recovered.
const TRIAL_HEIGHTS: u64 = 32;

/// An honest maker with nothing to do waits for the idle pace. One that makes a block without batches this soon after
/// the last busy one is probably mute.
const MUTE_WITHIN: Duration = Duration::from_millis(500);

/// The order of makers for the children of one block.
pub(crate) struct Ranking {
    makers: Vec<NodeIndex>,
    /// The first is the first to make room.
    benched: Vec<NodeIndex>,
    busy_at: Time,
}

impl Ranking {
    pub(crate) fn new(shuffle: &[NodeIndex], parent: &Block) -> Self {
        Self::at(parent.height.next(), shuffle, parent)
    }

    /// For a height above that of `parent`'s children this is a guess, which holds unless the bench changes.
    pub(crate) fn at(Height(height): Height, shuffle: &[NodeIndex], parent: &Block) -> Self {
        let Standings { mut benched, mut busy_at } = parent.standings.clone();
        if !parent.payload.batches.is_empty() {
            busy_at = parent.time;
        } else if parent.height.0 > 0 && parent.time.since(busy_at) < MUTE_WITHIN {
            // This is weaker evidence than a lost round, so it displaces at most one maker that lost one.
            make_room(&mut benched, 1, shuffle.len());
            benched.insert(0, parent.maker);
            make_room(&mut benched, 0, shuffle.len());
        }

        let on_trial = (height.is_multiple_of(TRIAL_HEIGHTS) && !benched.is_empty())
            .then(|| benched[(height / TRIAL_HEIGHTS) as usize % benched.len()]);
        let mut makers = shuffle.to_vec();
        makers.sort_by_key(|maker| (Some(*maker) != on_trial, benched.contains(maker)));
        Self { makers, benched, busy_at }
    }

    pub(crate) fn rank(&self, maker: NodeIndex) -> Rank {
        Rank(self.ahead_of(maker).count() as u8)
    }

    pub(crate) fn into_makers(self) -> Vec<NodeIndex> {
        self.makers
    }

    /// What a block by `maker` must record: it leaves the bench, and all who ranked ahead of it have lost a round.
    pub(crate) fn standings_after(&self, maker: NodeIndex) -> Standings {
        let mut benched = self.benched.clone();
        benched.retain(|node| *node != maker);
        benched.extend(self.ahead_of(maker).filter(|loser| !self.benched.contains(loser)));
        make_room(&mut benched, 0, self.makers.len());
        Standings { benched, busy_at: self.busy_at }
    }

    fn ahead_of(&self, maker: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        self.makers.iter().copied().take_while(move |other| *other != maker)
    }
}

/// The bench seats 2f. That leaves an honest maker off it, and lets an honest one stumble without freeing a dead one.
fn make_room(benched: &mut Vec<NodeIndex>, seats_wanted: usize, nodes: usize) {
    let seats = 2 * (nodes.saturating_sub(1) / 3);
    benched.drain(..benched.len().saturating_sub(seats.saturating_sub(seats_wanted)));
}
