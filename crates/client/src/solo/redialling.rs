//! A client that breaks the client policy, for `drill storms`: each request dials as it likes, and gives up its places.
//!
//! Gateways cannot rely on their clients, so they must recover from this one too. It is the policy that was first shipped.

use super::dials::Tier;
use super::hedging::{ROUND_DOUBLINGS_MAX, ROUND_FIRST};
use super::{Context, Policy};
use crate::solo::limits::Awaited;
use crate::solo::sources::Source;

const GATEWAYS_A_HEDGE: usize = 2;

impl Policy {
    pub(super) fn start_redialling(&mut self, cx: &mut Context, index: usize) {
        let request = &mut self.requests[index];
        (request.steps, request.overdue_at) = (0, cx.now + Awaited::Connection.usual_silence());
        self.dial_and_send(cx, index, self.links.sources.gateways()[0]);
    }

    /// Leaves every source but the primary, and goes to two more.
    pub(super) fn redial_for_a_round(&mut self, cx: &mut Context, index: usize) {
        let (primary, has_tried_all) = (self.links.sources.gateways()[0], self.untried(cx, index).is_empty());
        let request = &mut self.requests[index];
        let round = request.steps.saturating_sub(1);
        let wait =
            (ROUND_FIRST * (1 << round.min(ROUND_DOUBLINGS_MAX))).mul_f64(0.75 + fastrand::f64() / 2.0);
        (request.steps, request.overdue_at) = (round + 2, cx.now + wait);
        if round > 0 {
            request.attempts.retain(|attempt| attempt.source == primary || !has_tried_all);
            request.attempts.iter_mut().for_each(|attempt| attempt.is_waiting &= attempt.source == primary);
            match request.attempt_at(primary) {
                Some(_) => self.write(cx, index, primary),
                None => self.dial_and_send(cx, index, primary),
            }
        }
        self.redial(cx, index, GATEWAYS_A_HEDGE);
    }

    /// Goes to this many gateways that it has not tried, or when there are none, to a replica.
    pub(super) fn redial(&mut self, cx: &mut Context, index: usize, count: usize) {
        let untried = self.untried(cx, index).into_iter().take(count).enumerate();
        for (_, source) in untried.filter(|(place, source)| *place == 0 || source.is_gateway()) {
            self.dial_and_send(cx, index, source);
        }
    }

    pub(super) fn close_all_but_the_primary(&mut self, cx: &mut Context) {
        let is_idle =
            |source: &Source| self.requests.iter().all(|request| request.attempt_at(*source).is_none());
        let primary = self.links.sources.gateways()[0];
        for source in Vec::from_iter(self.links.all().filter(is_idle).filter(|source| *source != primary)) {
            self.links.close(cx, source);
        }
    }

    fn untried(&mut self, cx: &Context, index: usize) -> Vec<Source> {
        let request = &self.requests[index];
        let (sources, subnet) = (&mut self.links.sources, request.cell.subnet);
        sources.list_replicas(cx.verifier.network(), subnet);
        let mut untried = [sources.gateways(), sources.of(subnet, Tier::LastResort)].concat();
        untried.retain(|source| !request.has_tried(*source));
        untried.sort_by_key(|source| (!source.is_gateway(), !self.links.has(*source)));
        untried
    }

    fn dial_and_send(&mut self, cx: &mut Context, index: usize, source: Source) {
        if !self.links.has(source) {
            self.links.dial(cx, source);
        }
        self.send_to(cx, index, source);
    }
}
