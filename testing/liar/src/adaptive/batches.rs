//! Batches that the coalition shows to some honest nodes and hides from the others.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_protocol::{BatchId, Block, NodeIndex, NodeSet, Time};

use super::member::Member;
use crate::{Audience, Calls, Contents, Spread};

/// A maker is shown a new batch after this long, since it may have dropped the last one.
const RENEWAL: Duration = Duration::from_secs(15);
/// No more batches or bytes than this are sent at once, so that the liar keeps within its budget.
const BURST: usize = 85;
const BURST_BYTES: usize = 400_000;

/// Carries out a strategy's [`Spread`]. Every liar does, because honest nodes give each author its own allowance.
#[derive(Default)]
pub(super) struct Spreader {
    /// For each honest maker, the batch that only it has been shown, and when.
    shown: BTreeMap<NodeIndex, (Time, BatchId)>,
    /// The batches that no block has named yet, and when each was shown.
    waiting: BTreeMap<BatchId, Time>,
}

impl Spreader {
    pub(super) fn tick(&mut self, member: &mut Member) {
        match member.strategy.spread {
            Spread::Nothing => {}
            Spread::OnePerMaker => {
                for maker in member.honest.iter() {
                    if self.shown.get(&maker).is_none_or(|(at, _)| member.now.since(*at) > RENEWAL) {
                        self.show_alone(member, maker);
                    }
                }
            }
            Spread::To(audience) => {
                let batch = member.make_up(member.strategy.contents);
                member.show(member.audience(audience).union(member.coalition), &batch);
            }
            Spread::Waiting(..) | Spread::Ageing => self.top_up(member),
        }
    }

    fn top_up(&mut self, member: &mut Member) {
        let is_last = member.coalition.iter().last() == Some(member.me());
        let (audience, count, contents) = match member.strategy.spread {
            Spread::Waiting(audience, count) => (audience, count, member.strategy.contents),
            Spread::Ageing if is_last => (Audience::All, 250, Contents { calls: Calls::Large, count: 1 }),
            Spread::Ageing => (Audience::All, 170, member.strategy.contents),
            _ => return,
        };
        self.waiting.retain(|_, at| member.now.since(*at) < RENEWAL);
        let mut bytes = 0;
        for _ in (self.waiting.len()..count.into()).take(BURST) {
            let batch = member.make_up(contents);
            member.show(member.audience(audience).union(member.coalition), &batch);
            self.waiting.insert(batch.id(), member.now);
            bytes += batch.size();
            if bytes > BURST_BYTES {
                break;
            }
        }
    }

    /// A maker that has named its batch gets a new one for its next block.
    pub(super) fn on_block(&mut self, member: &mut Member, block: &Block) {
        if block.payload.batches.iter().filter_map(|id| self.waiting.remove(id)).count() > 0 {
            self.top_up(member);
        }
        let is_named = self.shown.get(&block.maker).is_some_and(|(_, id)| block.payload.batches.contains(id));
        if is_named && member.strategy.spread == Spread::OnePerMaker {
            self.show_alone(member, block.maker);
        } else if is_named {
            self.shown.remove(&block.maker);
        }
    }

    fn show_alone(&mut self, member: &mut Member, maker: NodeIndex) {
        let batch = member.make_up(member.strategy.contents);
        member.show(NodeSet::only(maker), &batch);
        self.shown.insert(maker, (member.now, batch.id()));
    }
}
