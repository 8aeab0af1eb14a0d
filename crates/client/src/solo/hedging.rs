//! When a request goes to another source. See `docs/design/client-policy.md`. `sdk/typescript/src/hedging.ts` is
//! the same algorithm.

use std::time::Duration;

use tess_protocol::{SubnetId, encode};

use super::dials::{Tier, jittered};
use super::limits::{Awaited, allowance_for_own_delay};
use super::links::History;
use super::request::{FIRST_HEDGE_STEPS, LOOK_EVERY};
use super::{Action, Context, Policy, Source};

/// Rule `socket.one`. Proxies limit the length of a URL.
const EARLY_READ_BYTES_MAX: usize = 512;
/// Rule `hedge.first`. Between a request's second and third copy.
const STAGGER: Duration = Duration::from_millis(80);
/// Rules `hedge.rounds`, `hedge.failed` and `hedge.stalled`.
pub(super) const ROUND_FIRST: Duration = Duration::from_secs(1);
pub(super) const ROUND_DOUBLINGS_MAX: u32 = 3;
const REPEATED_FROM_ROUND: u32 = 3;
const AFTER_REJECTIONS: Duration = Duration::from_secs(2);
const DURING_STALL: Duration = Duration::from_secs(5);
/// Few sources have the height of a later page, so it is not worth many rounds.
const PAGE_ROUNDS_MAX: u32 = 1;
/// Rule `limits.bytes`. How long other pages can put off a page's hedge.
const BUSY_MAX: Duration = Duration::from_secs(4);

impl Policy {
    /// Rule `dials.two`. Without an open connection, the request waits for the first to open.
    pub(super) fn send_to_primary(&mut self, cx: &mut Context, index: usize) {
        if cx.behaviour.redials {
            return self.start_redialling(cx, index);
        }
        let (now, request) = (cx.now, &mut self.requests[index]);
        let (subnet, primary) =
            (request.cell.subnet, self.links.open(now, request.cell.subnet).first().copied());
        (request.steps, request.is_connecting) = (0, primary.is_none());
        let Some(primary) = primary else {
            if let Some(source) = self.next(cx, index) {
                self.send_with_dial(cx, index, source);
            }
            let dial_at = Some(self.links.dial_at(now, subnet, Tier::Ordinary)).filter(|at| *at > now);
            return self.requests[index].expect(now, dial_at.into_iter().fold(now + LOOK_EVERY, Ord::min));
        };
        request.expect(now, now + self.links.limits.silence(request.awaited()));
        if request.attempt_at(primary).is_none() {
            self.send_to(cx, index, primary);
        }
    }

    /// After the loss of a connection. It does nothing, and returns false, if the request has been to the primary.
    pub(super) fn return_to_primary(&mut self, cx: &mut Context, index: usize) -> bool {
        let request = &self.requests[index];
        let open = self.links.open(cx.now, request.cell.subnet);
        let returns =
            request.is_connecting || open.first().is_none_or(|primary| !request.has_tried(*primary));
        if returns {
            self.send_to_primary(cx, index);
        }
        returns
    }

    pub(super) fn overdue(&mut self, cx: &mut Context, index: usize) {
        let (now, request, limits) = (cx.now, &mut self.requests[index], &self.links.limits);
        let quiet_at = limits.busy_at.map(|busy_at| busy_at + limits.silence(Awaited::Page));
        let is_page = request.awaited() == Awaited::Page && now - request.began < BUSY_MAX;
        let allowance = allowance_for_own_delay(now - request.overdue_at, now - request.began);
        if request.is_connecting && !allowance.is_zero() {
            request.expect(now, now + allowance);
        } else if request.is_connecting {
            self.send_to_primary(cx, index);
        } else if now < request.overdue_at {
            request.expect(now, request.overdue_at);
            self.look_further(cx, index);
        } else if let Some(quiet_at) = quiet_at.filter(|quiet_at| is_page && *quiet_at > now) {
            request.expect(now, quiet_at);
        } else if request.is_later_page() && request.steps >= FIRST_HEDGE_STEPS + PAGE_ROUNDS_MAX {
            self.restart_paging(cx, index);
        } else {
            self.hedge(cx, index);
        }
    }

    /// Rules `hedge.first` and `hedge.failed`. A source has failed the request, so the first hedge need not wait for its timer.
    pub(super) fn hedge_now(&mut self, cx: &mut Context, index: usize) {
        if self.requests[index].steps < FIRST_HEDGE_STEPS {
            self.hedge(cx, index);
        }
        let request = &mut self.requests[index];
        if request.waiting().next().is_none() && !request.is_connecting && !cx.behaviour.redials {
            let at = match self.links.is_stalled(request.cell.subnet) {
                true => cx.now + jittered(DURING_STALL),
                false => request.overdue_at.min(cx.now + jittered(AFTER_REJECTIONS)),
            };
            request.expect(cx.now, at);
        }
    }

    /// Rules `socket.pings` and `hedge.next`, for a request that is past its first hedge.
    pub(super) fn look_further(&mut self, cx: &mut Context, index: usize) {
        if self.requests[index].is_past_first_hedge() && !cx.behaviour.redials {
            self.links.ping_silent(cx, self.requests[index].cell.subnet, &self.requests);
            self.next(cx, index).into_iter().for_each(|next| self.send_to(cx, index, next));
        }
    }

    /// Another source, if one has a connection or may be dialled.
    pub(super) fn other_than(
        &mut self,
        cx: &mut Context,
        subnet: SubnetId,
        source: Source,
    ) -> Option<Source> {
        let (is_connecting, waited, connected, rejections) = Default::default();
        let (has_had, requests) = (&|it| it == source, &self.requests);
        let history = History { subnet, has_had, is_connecting, waited, connected, rejections, requests };
        let other = self.links.next(cx, &history);
        self.note_closed_links();
        other
    }

    /// How long this source has to answer the request, its handshakes included.
    pub(super) fn time_for(&self, index: usize, source: Source) -> Duration {
        let limits = &self.links.limits;
        let connecting = limits.silence(Awaited::Connection) * u32::from(!self.links.is_open(source));
        connecting + limits.silence(self.requests[index].awaited())
    }

    /// Rules `sources.primary`, `hedge.close` and `limits.slowness`. `winner` gave an acceptable answer.
    pub(super) fn prefer(&mut self, cx: &mut Context, index: usize, winner: Source) {
        let request = &self.requests[index];
        let won_from = request.attempt_at(winner).and_then(|attempt| attempt.written).unwrap_or(cx.now);
        let others_from =
            request.waiting().filter(|it| it.source != winner).filter_map(|it| it.written).min();
        if !cx.behaviour.redials {
            self.links.limits.note_answer(
                request.awaited(),
                cx.now - won_from,
                others_from.map(|from| cx.now - from),
            );
        }
        for loser in request.attempts.iter().filter(|attempt| attempt.source != winner) {
            self.links.sources.demote(loser.source);
            // One that lost despite a head start is not worth keeping as the spare.
            let had_head_start = loser.written.is_some_and(|written| written < won_from);
            if let Some(link) = self.links.get_mut(loser.source).filter(|_| had_head_start) {
                link.spare_until = Some(cx.now);
            }
        }
        let mut waiting = request.waiting().map(|attempt| attempt.source);
        let is_slow =
            request.awaited() == Awaited::Read && request.steps > 0 && waiting.next() == Some(winner);
        let quicker = waiting.find(|source| is_slow && self.links.is_open(*source));
        drop(waiting);
        if request.attempts.len() > 1 {
            self.links.sources.promote(cx.now, quicker.unwrap_or(winner), request.cell.subnet);
        }
        let subnet = request.cell.subnet;
        let has_recovered = self.links.get(winner).is_some_and(|link| link.stalled.contains(&subnet))
            && !cx.behaviour.redials;
        self.links.note_answer(cx, winner, subnet, request.awaited());
        self.note_closed_links();
        // Rule `hedge.stalled`.
        for other in (0..self.requests.len()).filter(|_| has_recovered) {
            let request = &self.requests[other];
            if request.cell.subnet == subnet && request.steps > 0 && request.attempt_at(winner).is_none() {
                self.send_to(cx, other, winner);
            }
        }
    }

    /// Rule `hedge.next`.
    fn next(&mut self, cx: &mut Context, index: usize) -> Option<Source> {
        let request = &self.requests[index];
        let history = History {
            subnet: request.cell.subnet,
            has_had: &|source| request.has_had(source),
            is_connecting: request.is_connecting,
            waited: cx.now - request.began,
            connected: (cx.now - request.began.max(request.connected)) * u32::from(!request.is_connecting),
            rejections: &request.rejections,
            requests: &self.requests,
        };
        let next = self.links.next(cx, &history);
        self.note_closed_links();
        next
    }

    /// Rule `socket.early-read`. A read goes with the dial that it has just caused, unless the URL would be too long.
    fn send_with_dial(&mut self, cx: &mut Context, index: usize, source: Source) {
        if let (None, Some(Action::Connect(_, early))) = (self.requests[index].call(), cx.actions.last_mut())
        {
            let attempt = self.new_attempt(index, source);
            let request = &mut self.requests[index];
            request.early.retain(|it| it.source != source && self.links.has(it.source));
            request.early.push(attempt);
            *early = Some(encode(&request.message(&self.client, &attempt)))
                .filter(|it| it.len() <= EARLY_READ_BYTES_MAX);
        }
    }

    /// Rules `hedge.first`, `hedge.rounds` and `hedge.failed`. Sends the request to at most one more source, and in later
    /// rounds again to one that it has tried.
    fn hedge(&mut self, cx: &mut Context, index: usize) {
        if cx.behaviour.redials {
            return self.redial_for_a_round(cx, index);
        }
        let request = &self.requests[index];
        let (subnet, steps, awaited) = (request.cell.subnet, request.steps, request.awaited());
        if self.links.open(cx.now, subnet).is_empty() {
            return self.send_to_primary(cx, index);
        }
        let is_proven = |source| self.links.get(source).is_some_and(|link| link.proven[awaited as usize]);
        let is_trusted = request.attempts.iter().any(|attempt| is_proven(attempt.source));
        let round = (steps + 1).saturating_sub(FIRST_HEDGE_STEPS);
        if round > 0 {
            self.links.ping_silent(cx, subnet, &self.requests);
        }
        let next = self.next(cx, index);
        let (wait, steps) = match next {
            Some(next) if steps == 0 => (if is_trusted { self.time_for(index, next) } else { STAGGER }, 1),
            // With nobody else to ask, the first hedge is over.
            _ => (jittered(ROUND_FIRST * (1 << round.min(ROUND_DOUBLINGS_MAX))), FIRST_HEDGE_STEPS + round),
        };
        self.requests[index].steps = steps;
        self.requests[index].expect(cx.now, cx.now + wait);
        next.into_iter().for_each(|next| self.send_to(cx, index, next));
        if round > 0 {
            let open = self.links.open(cx.now, subnet).into_iter();
            let (silent, rejecters): (Vec<_>, Vec<_>) =
                open.partition(|source| self.requests[index].attempt_at(*source).is_some());
            if round >= REPEATED_FROM_ROUND {
                // The same attempts are repeated, so that a slow answer to a first copy still counts.
                silent.into_iter().for_each(|source| self.write(cx, index, source));
            }
            if let Some(turn) = (round as usize).checked_rem(rejecters.len()) {
                self.send_to(cx, index, rejecters[turn]);
            }
        }
    }
}
