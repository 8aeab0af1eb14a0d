//! Figures for people and dashboards. Nothing depends on them.

use std::collections::{BTreeMap, VecDeque};

use tess_execution::Executed;
use tess_protocol::api::{Rejection, Response, RoundStatus};
use tess_protocol::usage::TenantUsage;
use tess_protocol::{CellId, Height, Time};

use crate::Effect;

const BUSIEST_SHOWN: usize = 8;
/// Less than any message uses.
const BUSY_GAS_MIN: u64 = 1_000;
const ROUND_BUCKETS_MS: [u64; 10] = [50, 100, 150, 200, 300, 500, 1000, 2000, 5000, 10_000];

#[derive(Default)]
pub(crate) struct Metrics {
    counters: BTreeMap<&'static str, u64>,
    /// Gas used, fading by a sixteenth at each block.
    busiest: BTreeMap<CellId, u64>,
    pub(crate) usage: Vec<TenantUsage>,
    /// Calls that were refused, by the reason.
    refusals: BTreeMap<&'static str, u64>,
    /// Rounds, by the rank of the maker who won.
    wins: BTreeMap<usize, u64>,
    /// How many rounds took at most each of [`ROUND_BUCKETS_MS`].
    rounds_within: [u64; ROUND_BUCKETS_MS.len()],
    last_round: Option<(Height, Time)>,
}

impl Metrics {
    pub(crate) fn add(&mut self, counter: &'static str, count: u64) {
        *self.counters.entry(counter).or_default() += count;
    }

    pub(crate) fn executed(&mut self, executed: &Executed) {
        self.add(
            "tess_calls_answered_total",
            executed.outcomes.iter().filter(|(_, _, last)| *last).count() as u64,
        );
        self.add("tess_calls_turned_away_total", executed.rejected.len() as u64);
        self.add("tess_messages_total", executed.messages);
        self.add("tess_gas_total", executed.gas_used);

        self.busiest.retain(|_, gas| {
            *gas -= gas.div_ceil(16);
            *gas >= BUSY_GAS_MIN
        });
        for (cell, gas) in executed.busiest.iter().take(BUSIEST_SHOWN) {
            *self.busiest.entry(*cell).or_default() += gas;
        }
        if !executed.usage.is_empty() {
            self.usage.clone_from(&executed.usage);
        }
    }

    pub(crate) fn busiest(&self) -> Vec<(CellId, u64)> {
        let mut cells: Vec<_> = self.busiest.iter().map(|(cell, gas)| (*cell, *gas)).collect();
        cells.sort_by_key(|(_, gas)| std::cmp::Reverse(*gas));
        cells.truncate(BUSIEST_SHOWN);
        cells
    }

    /// Refusals come from many places, and all leave by this one.
    pub(crate) fn polled(&mut self, effects: &[Effect], ended: &VecDeque<RoundStatus>) {
        for effect in effects {
            if let Effect::Respond(_, Response::NotAccepted(_, why)) = effect {
                *self.refusals.entry(reason(why)).or_default() += 1;
            }
        }
        let counted = self.last_round.map_or(Height::GENESIS, |(height, _)| height);
        for round in ended.range(ended.partition_point(|round| round.height <= counted)..) {
            self.round_ended(round);
        }
    }

    /// A round lasts from one winning block's time to the next's, so an idle subnet's are long.
    fn round_ended(&mut self, round: &RoundStatus) {
        if let Some(rank) = round.ranking.iter().position(|maker| Some(*maker) == round.winner) {
            *self.wins.entry(rank).or_default() += 1;
        }
        let before = self.last_round.replace((round.height, round.time));
        let Some((_, began)) = before.filter(|(height, _)| height.next() == round.height) else { return };
        let took_ms = round.time.since(began).as_millis() as u64;
        self.add("tess_round_milliseconds_sum", took_ms);
        self.add("tess_round_milliseconds_count", 1);
        for (rounds, bound_ms) in self.rounds_within.iter_mut().zip(ROUND_BUCKETS_MS) {
            *rounds += u64::from(took_ms <= bound_ms);
        }
    }

    /// By their Prometheus names.
    pub(crate) fn metrics(
        &self,
        gauges: impl IntoIterator<Item = (&'static str, u64)>,
    ) -> Vec<(String, u64)> {
        let plain = self.counters.iter().map(|(name, count)| (*name, *count)).chain(gauges);
        let mut metrics: Vec<_> = plain.map(|(name, value)| (name.to_owned(), value)).collect();
        for (reason, count) in &self.refusals {
            metrics.push((format!(r#"tess_refusals_total{{request="call",reason="{reason}"}}"#), *count));
        }
        for (rank, count) in &self.wins {
            metrics.push((format!(r#"tess_rounds_won_total{{rank="{rank}"}}"#), *count));
        }
        let rounds = self.counters.get("tess_round_milliseconds_count").map(|all| ("+Inf".to_owned(), *all));
        let buckets = ROUND_BUCKETS_MS.iter().map(u64::to_string).zip(self.rounds_within);
        for (bound, count) in buckets.chain(rounds) {
            metrics.push((format!(r#"tess_round_milliseconds_bucket{{le="{bound}"}}"#), count));
        }
        metrics
    }
}

pub(crate) fn reason(rejection: &Rejection) -> &'static str {
    match rejection {
        Rejection::BadSignature => "bad_signature",
        Rejection::WrongNetwork => "wrong_network",
        Rejection::WrongSubnet(_) => "wrong_subnet",
        Rejection::UnknownCell(_) => "unknown_cell",
        Rejection::NotOwner => "not_owner",
        Rejection::TenantFull => "tenant_full",
        Rejection::NonceUsed { .. } => "nonce_used",
        Rejection::NonceEarly { .. } => "nonce_early",
        Rejection::Overloaded => "overloaded",
        Rejection::Unavailable => "unavailable",
        Rejection::Stale { .. } => "stale",
        Rejection::ReadTooLarge => "read_too_large",
        Rejection::BadPass => "bad_pass",
        Rejection::Suspended => "suspended",
        Rejection::PassRequired => "pass_required",
        Rejection::Importing => "importing",
        Rejection::Paused => "paused",
        Rejection::HeightNotRetained(_) => "height_not_retained",
    }
}
