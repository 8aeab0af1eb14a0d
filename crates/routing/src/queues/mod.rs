//! Where messages wait for their cells, and in which order they leave.

pub(crate) mod arrivals;
pub(crate) mod backlogs;
pub(crate) mod deferred;
pub(crate) mod delivery;
pub(crate) mod held;
pub(crate) mod inbox;
pub(crate) mod turns;
pub(crate) mod waiting;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tess_protocol::{CellId, TenantId};

use self::arrivals::Arrivals;
use self::deferred::Retry;
use self::held::Kind;
use self::turns::Running;
use self::waiting::{Line, Room};
use crate::streams::liveness::Outage;
use crate::{CellHandle, Message};

/// What one block knows of the queues, beyond their rows and the router's indexes.
#[derive(Default)]
pub(crate) struct Queues {
    pub(crate) arrivals: Arrivals,
    /// See [`BlockContext::deliver_sent`](crate::BlockContext::deliver_sent).
    undelivered: Vec<Message>,
    pub(crate) woken: VecDeque<CellHandle>,
    /// The cells that have yet to have a turn with those that have backlogs, though their work is not in their inboxes (rule `gas.fair`).
    pub(crate) due: BTreeSet<CellId>,
    /// The lines of waiting calls that may have more cells than this block has looked at, with the cells that it has.
    pub(crate) partly_woken: Vec<(Line, Vec<CellId>)>,
    /// The room that the last answer has freed, until it has been offered to a call that waits.
    pub(crate) freed: Option<(TenantId, Room)>,
    /// The cells at which one call of another cell's may go on without that room (rules `quota.paced` and `waiting.free-turns`).
    pub(crate) free_turns: BTreeSet<(CellId, Room)>,
    /// Rule `waiting.outage`. What was known of one before any cell ran, if messages waited then.
    pub(crate) outage: Option<Outage>,
    /// The tenants that this block has given more for their held messages (rule `quota.release`).
    pub(crate) renewed: Vec<TenantId>,
    /// The queues of deferred messages that this block has offered a turn, or taken from.
    pub(crate) retries: BTreeMap<(CellId, Kind), Retry>,
    /// Rule `waiting.retry`. The number of the interval of running time that begins with this block, if one does.
    pub(crate) retry_round: Option<usize>,
    /// The callbacks that it has yet to retry, by their lines and numbers.
    pub(crate) retried_callbacks: BTreeMap<CellId, (Line, u64)>,
    pub(crate) running: Running,
    /// These two are kept only for their memory.
    prefetched: Vec<CellHandle>,
    pub(crate) incoming: Vec<Message>,
}

impl Queues {
    /// Keeps only the memory of the large buffers, for the next block.
    pub(crate) fn emptied(
        Self { mut arrivals, mut woken, undelivered, prefetched, incoming, .. }: Self,
    ) -> Self {
        arrivals.clear();
        woken.clear();
        Self { arrivals, woken, undelivered, prefetched, incoming, ..Self::default() }
    }
}
