//! Opens a block for routing, and closes it. Each part of the work between has a folder, with that part's state and methods.
//!
//! *Running time* follows block time, but a block adds at most 2 s, and one with an empty payload adds
//! nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use tess_crypto::Hash;
use tess_failpoints::Failpoint;
use tess_protocol::api::Rejection;
use tess_protocol::limits::{BLOCK_GAS_MAX, BLOCK_GAS_PERIOD, LONG_ROUND_GAS_MAX};
use tess_protocol::{Block, BlockHash, CallId, CellId, Height, SubnetId, TenantId, TenantLoad, Time, keys};
use tess_state::State;

use crate::Router;
use crate::accept::Acceptance;
use crate::accept::outcomes::{Outcomes, provenance};
use crate::bounds::RUNNING_STEP_MAX;
use crate::groups::Group;
use crate::layout::Rows;
use crate::queues::Queues;
use crate::queues::waiting::retry_round;
use crate::quotas::Meter;
use crate::quotas::warm::warm_share;
use crate::rows::cells::OpenCells;
use crate::streams::Streams;
use crate::streams::origins::Stamper;

/// Owns the state and the router until it is closed, because a sandbox cannot hold what is borrowed.
pub struct BlockContext {
    pub state: State,
    pub(crate) router: Router,
    pub(crate) height: Height,
    /// Rule `gas.long-rounds`. The most gas that this block may have. Budgets and shares of calls follow it.
    pub gas_limit: u64,
    pub(crate) cells: OpenCells,
    pub(crate) acceptance: Acceptance,
    pub(crate) outcomes: Outcomes,
    pub(crate) queues: Queues,
    pub(crate) meter: Meter,
    pub(crate) streams: Streams,
    /// Present if this is the context of one group of cells, and not of the whole block.
    pub(crate) group: Option<Box<Group>>,
}

/// The last block's buffers. New ones would be memory that is cold, or not yet mapped.
#[derive(Default)]
pub(crate) struct BufferPool {
    pub(crate) cells: OpenCells,
    pub(crate) queues: Queues,
}

/// What came of a block.
#[derive(Debug, Default)]
pub struct BlockOutput {
    /// Each outcome's call, its chunk, and whether it is the last verdict.
    pub outcomes: Vec<(CallId, u32, bool)>,
    pub rejected: Vec<(CallId, Rejection)>,
    /// The early calls that it dropped (rule `nonces.expiry`).
    pub dropped: Vec<(CallId, Rejection)>,
    /// The cells that it dealt with, and whose next calls should not be ordered (rule `gas.congested`).
    pub refusing: Vec<CellId>,
    /// The source and number of each slice that could not be decoded (rule `slices.whole`).
    pub undecodable: Vec<(SubnetId, u64)>,
    /// The source of each certified slice that was refused because one of the two subnets has been restored (rule `slices.stamps`).
    pub out_of_line: Vec<SubnetId>,
    /// Rule `streams.carriers`. About how many bytes of messages each stream that it took from had for it, taken or not.
    pub offered_bytes: Vec<(SubnetId, u64)>,
    pub gas_used: u64,
    pub loads: BTreeMap<TenantId, TenantLoad>,
    pub messages: u64,
    /// Each tenant's few cells that used most gas, and how much, with the most first.
    pub busiest: Vec<(CellId, u64)>,
}

/// Rule `gas.long-rounds`. Only time that has passed earns more than the usual limit, whatever the maker asks for.
fn gas_limit(block: &Block, round: Duration) -> u64 {
    let earned = u128::from(BLOCK_GAS_MAX) * round.as_micros() / BLOCK_GAS_PERIOD.as_micros();
    (earned.min(block.payload.gas.into()) as u64).clamp(BLOCK_GAS_MAX, LONG_ROUND_GAS_MAX)
}

impl BlockContext {
    pub fn open(mut router: Router, mut state: State, block: &Block) -> Self {
        let counters = &mut router.counters;
        let (running_before, gap) = (counters.running, block.time.since(counters.time));
        let gas_limit = gas_limit(block, gap);
        // Rule `outcomes.pruned`. A subnet that cannot certify makes only empty blocks (rule `making.room`), and its
        // outcomes must outlast that.
        if !block.payload.is_empty() {
            counters.running = counters.running + gap.min(RUNNING_STEP_MAX);
        }
        counters.discount_standstill(gap, counters.running.since(running_before));
        let block_hash @ BlockHash(Hash(hash)) = block.hash();
        let stamper = Stamper::open(&mut state, block, block_hash, counters.time);
        counters.time = counters.time.max(block.time);
        let BufferPool { mut cells, mut queues } = std::mem::take(&mut router.buffers);
        queues.retry_round = retry_round(running_before, counters.running);
        let step = counters.running.since(running_before);
        let outcomes = Outcomes::after(counters.calls_numbered, step, provenance(&mut state, block));
        cells.reset(u64::from_le_bytes(std::array::from_fn(|index| hash[index])));
        Self {
            meter: Meter { warm_share: warm_share(&router.accounts, router.memory), ..Meter::default() },
            state,
            router,
            height: block.height,
            gas_limit,
            cells,
            acceptance: Acceptance::default(),
            outcomes,
            queues,
            streams: Streams { stamper, ..Streams::default() },
            group: None,
        }
    }

    pub fn router(&self) -> &Router {
        &self.router
    }

    pub fn height(&self) -> Height {
        self.height
    }

    pub fn time(&self) -> Time {
        self.router.counters.time
    }

    /// A number above all that were given out before, for keeping rows in order of arrival. Groups draw theirs in turn.
    pub fn ticket(&mut self) -> u64 {
        self.router.counters.tickets += self.group.as_ref().map_or(1, |group| group.count());
        self.router.counters.tickets
    }

    /// Writes all that was kept in memory during the block. The caller commits.
    pub fn close(mut self) -> (Router, State, BlockOutput) {
        self.deliver_sent();
        let (messages, busiest) = self.cells.activity(&mut self.meter.loads);
        let expired = self.expire_early_calls();
        self.acceptance.rejected.extend(expired.iter().cloned());
        self.close_cells();
        let [rejected, dropped] = self.acceptance.close(expired);
        self.close_author_peaks();
        self.close_streams();
        self.close_warm_nodes();
        let outcomes = self.close_outcomes();
        self.close_waiting(messages);
        let refusing = self.refusing_cells();
        self.close_accounts();
        self.state.write_long(&keys::ledger(), &self.router.counters);

        if Failpoint::RouterCompared.is_set() {
            self.router.assert_matches(&mut self.state);
        }

        let Self { mut router, state, cells, queues, meter, streams, .. } = self;
        let offered_bytes =
            streams.intakes.iter().map(|(source, it)| (*source, it.offered_bytes())).collect();
        let (Meter { gas_used, loads, .. }, Streams { undecodable, out_of_line, .. }) = (meter, streams);
        router.buffers = BufferPool { cells, queues: Queues::emptied(queues) };
        let output = BlockOutput {
            outcomes,
            rejected,
            dropped,
            refusing,
            undecodable,
            out_of_line,
            offered_bytes,
            gas_used,
            loads,
            messages,
            busiest,
        };
        (router, state, output)
    }
}
