//! Sources are numbered by their places, of which there are 64. If more gateways are listed, the rest are spares, and
//! take turns at the places for as long as requests are not being served.
//!
//! **`spares.in-turn`.** Once a request has used half of its time, about eight spares take places each
//! second. So 20 s cover about 100 gateways for a large call, and 144 for other requests. A call of over
//! 4 KiB then goes to each gateway in the order of the list, at a pace that reaches all by its deadline.
//! While only such calls are overdue, a gateway that can be reached keeps its place until the oldest has been
//! there.

use std::time::Duration;

use tess_protocol::{Height, NodeIndex, NodeSet, Time};

use super::Dispatcher;
use super::health::Kind;
use super::job::{Pending, Work};

/// What the copies of a call may take in one turn, since more could fill a slow link.
const SEARCH_BYTES_MAX: usize = 256 << 10;
/// A subscription has no start to measure from, so it is overdue once this many sources have had it in vain.
const OVERDUE_COPIES: usize = 3;
/// How many places change hands in a turn, beside the unreachable ones. A gateway keeps its place for eight turns.
const PLACES_A_TURN: usize = 8;
/// A tour goes no faster than places change hands.
const TOUR_TURN_MIN: Duration = Duration::from_millis(125);

/// Rule `spares.in-turn`. The progress of a call that is too large to go to all places at once, and so goes to each gateway in turn.
#[derive(Default)]
pub(super) struct Tour {
    /// The places whose present gateways have had the call, in that order.
    visited: Vec<NodeIndex>,
    /// How many gateways have had it, with those that have lost their places.
    visits: usize,
}

impl Tour {
    pub(super) fn visit(&mut self, places: NodeSet) {
        for place in places.iter() {
            if !self.visited.contains(&place) {
                self.visited.push(place);
                self.visits += 1;
            }
        }
    }
}

impl Dispatcher {
    pub(super) fn tour_for(&self, work: &Work) -> Option<Box<Tour>> {
        let Work::Call { call, .. } = work else { return None };
        (self.sources.has_spares && call.args().len() * self.sources.count > SEARCH_BYTES_MAX)
            .then(Box::default)
    }

    /// Where an overdue call's tour goes next.
    pub(super) fn next_of_tour(&self, now: Time, pending: &Pending) -> Option<NodeIndex> {
        (pending.tour.is_some() && is_overdue(now, pending)).then(|| self.unvisited(pending).next())?
    }

    /// How long an overdue call may wait at one gateway, if all that are listed are to have it before its deadline.
    pub(super) fn turn_of_tour(&self, pending: &Pending) -> Option<Duration> {
        self.next_of_tour(pending.sent, pending)?;
        let left = self.sources.listed.saturating_sub(pending.tour.as_ref()?.visits);
        Some(TOUR_TURN_MIN.max(pending.deadline.since(pending.sent) / (left as u32 + 1)))
    }

    /// The usable places that have not had the request. The oldest come first, since a newer gateway may be back for a second time.
    fn unvisited(&self, pending: &Pending) -> impl Iterator<Item = NodeIndex> {
        let visited = pending.tour.as_ref().map_or(pending.tried, |it| it.visited.iter().copied().collect());
        let unvisited = self.health.usable().minus(visited);
        self.places_by_age.iter().copied().filter(move |place| unvisited.contains(*place))
    }

    /// The places whose gateways have had their time. If only tours are overdue, places change hands just ahead of the oldest tour.
    fn places_due(&self, now: Time, turn: usize) -> NodeSet {
        let overdue = self.pending.values().filter(|pending| is_overdue(now, pending));
        if let Some(oldest) = overdue.min_by_key(|it| (it.tour.is_some(), it.serial))
            && let Some(tour) = &oldest.tour
        {
            let wanted = (2 * PLACES_A_TURN).saturating_sub(self.unvisited(oldest).count());
            return tour.visited.iter().copied().take(wanted).collect();
        }
        let group = turn % self.sources.count.div_ceil(PLACES_A_TURN);
        self.places_by_age.iter().copied().filter(|it| usize::from(it.0) / PLACES_A_TURN == group).collect()
    }

    /// The places to give to spares in this turn. A liar can seem well in every way, so only the gateways that answered last
    /// keep theirs. One of them may be waiting for a call's verdict.
    pub fn places_to_vacate(&self, now: Time, turn: usize) -> NodeSet {
        let is_served = self.verifier.newest(self.subnet) > Height::GENESIS
            && !self.health.usable().is_empty()
            && !self.pending.values().any(|pending| is_overdue(now, pending));
        let kept = self.health.last_to_answer(Kind::Call).union(self.health.last_to_answer(Kind::Read));
        let due = self.places_due(now, turn).minus(kept);
        let is_due = |place: &NodeIndex| due.contains(*place) || !self.health.reachable().contains(*place);
        (0..self.sources.count as u8).map(NodeIndex).filter(|place| !is_served && is_due(place)).collect()
    }

    /// Another gateway has taken this place.
    pub fn replaced(&mut self, now: Time, place: NodeIndex) {
        self.outboxes[usize::from(place.0)].clear();
        self.retained.values_mut().for_each(|it| it.retainers = it.retainers.without(place));
        self.disconnected(now, place);
        self.health.forget(place);
        self.places_by_age.retain(|other| *other != place);
        self.places_by_age.push(place);
        for pending in self.pending.values_mut() {
            pending.tour.iter_mut().for_each(|tour| tour.visited.retain(|other| *other != place));
            pending.tried = pending.tried.without(place);
            pending.stale_from = pending.stale_from.without(place);
            pending.refusals.retain(|(refuser, _)| *refuser != place);
        }
    }

    /// Sends one overdue request to the gateways that have not had it, since hedges would reach few of them before they lose
    /// their places. The others follow it to the gateway that answers. Sending them all so would multiply an overload.
    pub fn search_for_a_good_gateway(&mut self, now: Time, turn: usize) {
        let can_search = |pending: &Pending| match &pending.work {
            Work::Call { call, .. } => call.args().len() <= SEARCH_BYTES_MAX,
            Work::Read { .. } => pending.exact_height().is_none(),
            _ => false,
        };
        let overdue = self.pending.iter().filter(|(_, it)| can_search(it) && is_overdue(now, it));
        let mut overdue: Vec<_> = overdue.map(|(tag, pending)| (pending.serial, *tag)).collect();
        overdue.sort_unstable();
        // A call cannot run before the calls with lower nonces, so every second turn is the oldest request's.
        let nth = if turn.is_multiple_of(2) { 0 } else { turn / 2 % overdue.len().max(1) };
        let Some((tag, pending)) = overdue.get(nth).and_then(|(_, tag)| self.pending.remove_entry(tag))
        else {
            return;
        };
        let bytes = if let Work::Call { call, .. } = &pending.work { call.args().len() } else { 0 };
        let untried: NodeSet = self.unvisited(&pending).take(SEARCH_BYTES_MAX / bytes.max(1)).collect();
        if untried.is_empty() {
            self.pending.insert(tag, pending);
        } else {
            self.send(now, tag, pending, untried);
        }
    }
}

/// A request has half of its time before it counts, since it may only be on a slow link, or waiting for another subnet.
fn is_overdue(now: Time, pending: &Pending) -> bool {
    match pending.work {
        Work::Subscribe { .. } => pending.copies > OVERDUE_COPIES,
        _ => now.since(pending.started) >= pending.deadline.since(now),
    }
}
