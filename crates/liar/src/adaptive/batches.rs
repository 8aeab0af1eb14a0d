//! Batches that the coalition shows to some honest nodes and hides from the others.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tess_protocol::{Batch, BatchId, Block, NodeIndex, NodeSet, Time};
use tess_replica::PeerMessage;

use super::member::Member;
use crate::Spread;

/// A maker is shown new batches after this long, since it may have dropped the last ones.
const RENEWAL: Duration = Duration::from_secs(15);
const DECOYS_MAX: usize = 512;

/// Carries out a strategy's [`Spread`].
///
/// Batches are made in pairs. One is never served. The other, the decoy, is served twice to whoever asks, because a
/// node that takes a duplicate for a needless fetch waits longer before its next.
#[derive(Default)]
pub(super) struct Spreader {
    /// For each honest maker, when it was last shown a pair, and the one of them that is never served.
    shown: BTreeMap<NodeIndex, (Time, BatchId)>,
    decoys: VecDeque<Arc<Batch>>,
}

impl Spreader {
    pub(super) fn tick(&mut self, member: &mut Member) {
        match member.strategy.spread {
            _ if !member.leads() => {}
            Spread::Nothing => {}
            Spread::OnePerMaker => {
                for maker in member.honest.iter() {
                    if self.shown.get(&maker).is_none_or(|(at, _)| member.now.since(*at) > RENEWAL) {
                        self.show_alone(member, maker);
                    }
                }
            }
            Spread::To(audience) => {
                let shown_to = member.audience(audience).union(member.coalition);
                let fetchers = member.honest.minus(shown_to).iter().chain([member.me()]);
                for fetcher in fetchers.take(if is_small(member) { 2 } else { 1 }) {
                    for batch in self.seal_pair(member, member.everyone().without(fetcher)) {
                        member.show(shown_to, &batch);
                    }
                }
            }
        }
    }

    /// A maker that has named its batches gets new ones for its next block.
    pub(super) fn on_block(&mut self, member: &mut Member, block: &Block) {
        if self.shown.get(&block.maker).is_some_and(|(_, id)| block.payload.batches.contains(id)) {
            self.show_alone(member, block.maker);
        }
    }

    /// The other liars learn the decoys from the one that leads.
    pub(super) fn on_batch(&mut self, member: &Member, from: NodeIndex, batch: &Arc<Batch>) {
        if member.strategy.spread != Spread::Nothing && member.coalition.contains(from) && is_decoy(batch) {
            self.add_decoy(batch.clone());
        }
    }

    pub(super) fn send_duplicates(&self, member: &mut Member, to: NodeIndex, wanted: &[BatchId]) {
        for decoy in self.decoys.iter().filter(|decoy| wanted.contains(&decoy.id())) {
            (0..2).for_each(|_| member.send(NodeSet::only(to), PeerMessage::Batch(decoy.clone())));
        }
    }

    fn show_alone(&mut self, member: &mut Member, maker: NodeIndex) {
        let [hidden, decoy] = self.seal_pair(member, member.coalition.union(NodeSet::only(maker)));
        member.show(NodeSet::only(maker), &hidden);
        member.send(member.coalition.union(NodeSet::only(maker)), PeerMessage::Batch(decoy));
        self.shown.insert(maker, (member.now, hidden.id()));
    }

    /// A fetcher may choose among the holders by a batch's hash, and the author chooses the hash. These are chosen so
    /// that such a fetcher starts with the longest run of liars.
    fn seal_pair(&mut self, member: &mut Member, holders: NodeSet) -> [Arc<Batch>; 2] {
        let liars_from = |start: &usize| {
            let order = holders.iter().cycle().skip(*start).take(holders.len());
            order.take_while(|holder| member.coalition.contains(*holder)).count()
        };
        let start = (0..holders.len().min(16)).max_by_key(liars_from).unwrap_or(0);
        let contents = member.strategy.contents;
        let pair = [false, true].map(|as_decoy| {
            let mut batch = member.make_up(contents);
            while is_small(member)
                && (usize::from(batch.id().0.0[0] % 16), is_decoy(&batch)) != (start, as_decoy)
            {
                batch = member.seal(batch.calls());
            }
            batch
        });
        self.add_decoy(pair[1].clone());
        pair
    }

    fn add_decoy(&mut self, decoy: Arc<Batch>) {
        self.decoys.extend((decoy.calls().len() == 1).then_some(decoy));
        if self.decoys.len() > DECOYS_MAX {
            self.decoys.pop_front();
        }
    }
}

/// Only small batches are cheap enough to seal again and again, or to keep many of.
fn is_small(member: &Member) -> bool {
    member.strategy.contents.count == 1
}

fn is_decoy(batch: &Batch) -> bool {
    batch.id().0.0[1] & 1 == 1
}
