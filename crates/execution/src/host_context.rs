//! What a running handler sees, and how what it did is kept or undone.

mod host;

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{CellId, Failure, SubnetId, TenantId, encode};
use tess_routing::bounds::ROW_GAS;
use tess_routing::layout::row_bytes;
use tess_routing::{BlockContext, CellHandle, Claims, Fetch, Need, Request, ReturnStack, Shortage, Stage};
use tess_state::State;

use crate::ids::Ids;
use crate::overdraft::Overdraft;
use crate::predictor::AccessPredictor;
use crate::sandbox::{Ending, Timer, gas};
use crate::{logs, manager, timers};

/// Lasts for a whole block, so that its buffers do.
///
/// Writes go straight to the state and are undone from a journal, since most handlers commit, and most that
/// refuse have written nothing. Sends and timers are held back until the end.
pub(crate) struct HostContext {
    pub(crate) ctx: BlockContext,
    running: Option<Running>,
    pub(crate) predictor: AccessPredictor,
    /// The cell's prefix, followed by the key last asked for.
    key: Vec<u8>,
    /// For each write, where its key and the value that it replaced are in `journal_bytes`.
    journal: Vec<(Range<usize>, Option<Range<usize>>)>,
    journal_bytes: Vec<u8>,
    /// The runner resets it for each run of a handler.
    pub(crate) ids: Ids,
    sends: Vec<Request>,
    /// For each of the last sends, whose types have yet to be named, its [`Outgoing::callee`].
    callees: Vec<Option<u64>>,
    timers: Vec<Timer>,
    lines: VecDeque<String>,
    /// [`tess_state::State::levels_descended`], as it was before the last descent of the last read or write.
    levels_before: u64,
    replaced_bytes: usize,
    /// Rule `migration.hidden`. The prefixes, in order, under which the running handler finds nothing.
    pub(crate) hidden: Vec<String>,
    /// Present while a conversion runs, with the item at which that has first crossed it.
    fence: Option<(Fence, Option<String>)>,
}

/// What a conversion must leave alone (rule `types.upgrade`).
pub(crate) enum Fence {
    /// These values and maps do not have their declared types yet.
    Items(Vec<String>),
    /// The whole store, and also calls and timers.
    Everything,
}

/// How far a handler may take its tenant's storage (rule `quota.storage`).
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum StorageLimit {
    Quota,
    /// A timer's handler runs to its end whatever it stores, so that [`HostContext::storage_shortage`] can tell all that it needs.
    QuotaAtTheEnd,
    HalfTheOverdraft,
    /// It would have been held if the overdraft were spent, so that is passed by one message at most.
    None,
}

/// A point between two of an upgrade's handlers.
#[derive(Clone, Copy, Default)]
pub(crate) struct Mark {
    writes: usize,
    sends: usize,
    timers: usize,
    lines: usize,
    added_bytes: i64,
}

/// What handlers have done: the last value of each key but those that were absent and still are, and their calls and timers, encoded.
#[derive(PartialEq)]
pub(crate) struct Effects(pub(crate) BTreeMap<Vec<u8>, Option<Vec<u8>>>, Vec<Vec<u8>>, Vec<Vec<u8>>);

struct Running {
    handle: CellHandle,
    prefix_len: usize,
    limit: StorageLimit,
    added_bytes: i64,
    /// The most that `added_bytes` has been.
    peak_bytes: u64,
    pays_for_disk: bool,
    /// The last subnet towards which it was told that there is no room.
    refused: Option<SubnetId>,
    overdraft: Overdraft,
}

impl HostContext {
    pub(crate) fn new(ctx: BlockContext) -> Self {
        Self {
            ctx,
            running: None,
            predictor: AccessPredictor::default(),
            key: Vec::new(),
            journal: Vec::new(),
            journal_bytes: Vec::new(),
            ids: Ids::default(),
            sends: Vec::new(),
            callees: Vec::new(),
            timers: Vec::new(),
            lines: VecDeque::new(),
            levels_before: 0,
            replaced_bytes: 0,
            hidden: Vec::new(),
            fence: None,
        }
    }

    pub(crate) fn prefetch(&mut self, upcoming: impl Iterator<Item = CellHandle>) {
        self.predictor.prefetch(&mut self.ctx, upcoming);
    }

    pub(crate) fn begin(&mut self, handle: CellHandle, limit: StorageLimit) {
        self.key.clear();
        self.key.extend_from_slice(&keys::cell_store(self.ctx.id(handle)));
        let pays_for_disk = self.ctx.pays_for_disk(self.ctx.id(handle).tenant);
        self.running = Some(Running {
            handle,
            prefix_len: self.key.len(),
            limit,
            added_bytes: 0,
            peak_bytes: 0,
            pays_for_disk,
            refused: None,
            overdraft: Overdraft::default(),
        });
        self.journal.clear();
        self.journal_bytes.clear();
        self.lines.clear();
    }

    /// Rule `waiting.sparing`. Call it before the handler runs.
    pub(crate) fn allow_overdraft(&mut self, overdraft: Overdraft) {
        self.running().overdraft = overdraft;
    }

    pub(crate) fn raise_fence(&mut self, fence: Fence) {
        self.fence = Some((fence, None));
    }

    /// Returns the item at which it was first crossed, which is empty for [`Fence::Everything`].
    pub(crate) fn lower_fence(&mut self) -> Option<String> {
        self.fence.take()?.1
    }

    /// Notes a use of that key, or with an empty one a call or a timer.
    fn check_fence(&mut self, key: &[u8]) {
        if let Some((fence, crossed @ None)) = &mut self.fence {
            *crossed = match fence {
                Fence::Items(items) => {
                    items.iter().find(|item| tess_interface::is_in_item(key, item)).cloned()
                }
                Fence::Everything => Some(String::new()),
            };
        }
    }

    /// The sends since this was last asked, each with its [`Outgoing::callee`].
    pub(crate) fn new_sends(&mut self) -> impl Iterator<Item = (Option<u64>, &mut Request)> {
        std::iter::from_fn(|| self.callees.pop()).zip(self.sends.iter_mut().rev())
    }

    /// Counts rows of the platform's own as if the handler had written them.
    pub(crate) fn reserve(&mut self, bytes: i64) -> Result<(), Failure> {
        self.resize(bytes.min(0).unsigned_abs(), bytes.max(0).unsigned_abs())
    }

    /// What the handler's sends will cost once it commits.
    pub(crate) fn send_fee(&mut self) -> u64 {
        let handle = self.running().handle;
        self.sends.iter().map(|request| self.ctx.send_fee(handle, request)).sum()
    }

    /// Whether the handler has been told that there is no room.
    pub(crate) fn has_lacked_room(&mut self) -> bool {
        self.running().refused.is_some()
    }

    /// The subnet for want of room towards which the handler has ended as busy, if that was its reason.
    fn gave_up_on(&mut self, ending: &Ending) -> Option<SubnetId> {
        self.running().refused.filter(|_| *ending == Ending::Failed(Failure::Busy))
    }

    /// Rule `quota.new-chain`. A cell is told only that there is no room. Whether that is for a subnet in trouble is for routing to say.
    #[inline]
    pub(crate) fn explain(&mut self, ending: Ending) -> Ending {
        let Some(subnet) = self.gave_up_on(&ending) else { return ending };
        let handle = self.running().handle;
        Ending::Failed(self.ctx.want_of_room(handle, subnet))
    }

    /// Rule `quota.waiting`. The room that a client's call must wait for, if any, given how its handler has ended.
    pub(crate) fn awaited_room(&mut self, ending: &Ending) -> Option<Need> {
        let last = match ending {
            Ending::Forward(call) => Some(call.to.subnet),
            _ => self.gave_up_on(ending),
        };
        let (handle, router) = (self.running().handle, self.ctx.router());
        let awaited = |subnet, counted, more| {
            let need = Need { subnet, calls: counted + more, origin: None };
            self.ctx.must_wait(handle, need, counted).then_some(need)
        };
        let last = last.map(|subnet| router.destination(subnet));
        if self.sends.is_empty() {
            return awaited(last?, 0, 1);
        }
        let mut sent = BTreeMap::<_, u32>::new();
        self.sends.iter().for_each(|send| *sent.entry(router.destination(send.to.subnet)).or_default() += 1);
        if let Some(subnet) = last {
            let need = awaited(subnet, sent.remove(&subnet).unwrap_or(0), 1);
            if need.is_some() || !self.ctx.has_room(handle, subnet) {
                return need;
            }
        }
        sent.into_iter()
            .filter(|_| ending.commits())
            .find_map(|(subnet, counted)| awaited(subnet, counted, 0))
    }

    /// Rule `timers.defer`. The storage that a timer lacks, given that it has itself taken `own_bytes` until now.
    pub(crate) fn storage_shortage(&mut self, ending: &Ending, own_bytes: u64) -> Option<Shortage> {
        let Running { handle, added_bytes, .. } = *self.running();
        let added = u64::try_from(added_bytes).ok().filter(|added| ending.commits() && *added > own_bytes)?;
        let fits = self.ctx.account(self.ctx.id(handle).tenant).can_store(added);
        (!fits).then_some(Shortage::Storage { bytes: added - own_bytes })
    }

    /// Rule `timers.defer`. The room that a handler lacks. One that was told of no room may have given up in any way, such as
    /// by a panic.
    pub(crate) fn room_shortage(&mut self, ending: &Ending, starts_a_chain: bool) -> Option<Shortage> {
        let Running { handle, refused, .. } = *self.running();
        let subnet = match ending {
            Ending::Forward(call) if starts_a_chain && !self.ctx.has_room(handle, call.to.subnet) => {
                call.to.subnet
            }
            _ => refused.filter(|_| !ending.commits())?,
        };
        let destination = |subnet| self.ctx.router().destination(subnet);
        let sent = self.sends.iter().filter(|send| destination(send.to.subnet) == destination(subnet));
        Some(Shortage::Room { subnet, calls: sent.count() as u32 + 1 })
    }

    /// Rule `groups.grant`. Whether a group may keep this run: it has met no shortage, and all that it takes is granted.
    pub(crate) fn is_granted(&mut self, ending: &Ending) -> bool {
        let Running { handle, refused, added_bytes, .. } = *self.running();
        let (forward, report_bytes) = match ending {
            Ending::Failed(Failure::OverQuota(_)) => return false,
            Ending::Failed(_) => (None, logs::REPORT_LINE_BYTES_MAX),
            Ending::Forward(call) => (Some(call.to.subnet), 0),
            _ => (None, 0),
        };
        let storage_bytes = added_bytes.max(0).unsigned_abs() + self.log_bytes_max() + report_bytes;
        let claims = Claims { storage_bytes, sends: self.sends.iter().map(|send| send.to.subnet), forward };
        refused.is_none()
            && forward.is_none_or(|subnet| self.ctx.has_room(handle, subnet))
            && self.ctx.is_granted(self.ctx.id(handle).tenant, claims)
    }

    /// By how much the run shrinks its tenant's storage, if it ends so.
    pub(crate) fn freed_bytes(&mut self, ending: &Ending) -> u64 {
        if ending.commits() { self.running().added_bytes.min(0).unsigned_abs() } else { 0 }
    }

    /// The most storage that the run has needed at once, and the most that it adds if it is kept with its log lines.
    pub(crate) fn storage_taken(&mut self) -> (u64, i64) {
        let Running { peak_bytes, added_bytes, .. } = *self.running();
        (peak_bytes, added_bytes + self.log_bytes_max() as i64)
    }

    fn log_bytes_max(&self) -> u64 {
        self.lines.iter().map(|line| logs::line_bytes_max(line.len())).sum()
    }

    pub(crate) fn commit(&mut self) {
        let Running { handle, added_bytes, .. } = *self.running();
        let usage = self.ctx.usage_mut(self.ctx.id(handle).tenant);
        usage.storage_bytes = usage.storage_bytes.saturating_add_signed(added_bytes);
        if self.ctx.row(handle).life.stage == Stage::Migrating {
            let written = self.journal.iter().map(|(key, _)| &self.journal_bytes[key.clone()]);
            manager::mark_written(&mut self.ctx, handle, written);
        }
        if self.sends.is_empty() && self.timers.is_empty() {
            return;
        }
        for request in self.sends.drain(..) {
            self.ctx.call(handle, request, ReturnStack::default());
        }
        for timer in self.timers.drain(..) {
            timers::set(&mut self.ctx, handle, timer);
        }
    }

    pub(crate) fn mark(&mut self) -> Mark {
        let added_bytes = self.running().added_bytes;
        Mark {
            writes: self.journal.len(),
            sends: self.sends.len(),
            timers: self.timers.len(),
            lines: self.lines.len(),
            added_bytes,
        }
    }

    pub(crate) fn effects(&mut self, since: Mark) -> Effects {
        let mut was_there = BTreeMap::new();
        for (key, old) in &self.journal[since.writes..] {
            was_there.entry(&self.journal_bytes[key.clone()]).or_insert(old.is_some());
        }
        let written = was_there.into_iter().filter_map(|(key, was_there)| {
            let value = self.ctx.state.get(key).map(Vec::from);
            (was_there || value.is_some()).then(|| (key.to_vec(), value))
        });
        let call = |it: &Request| encode(&(it.to, &it.method, &it.args, &it.handler, &it.context));
        Effects(
            written.collect(),
            self.sends[since.sends..].iter().map(call).collect(),
            self.timers[since.timers..].iter().map(|it| encode(&(it.at, &it.handler, &it.args))).collect(),
        )
    }

    pub(crate) fn has_set_timer(&self, since: Mark, handler: &str) -> bool {
        self.timers[since.timers..].iter().any(|it| it.handler == handler)
    }

    /// Whether a call has been sent that names an answer handler.
    pub(crate) fn has_asked(&self, since: Mark) -> bool {
        self.sends[since.sends..].iter().any(|it| !it.handler.is_empty())
    }

    /// Leaves no trace of what was done since the mark.
    pub(crate) fn undo_to(&mut self, mark: Mark) {
        self.take_back(mark);
        self.lines.truncate(mark.lines);
        self.running().added_bytes = mark.added_bytes;
    }

    pub(crate) fn undo(&mut self) {
        self.take_back(Mark::default());
    }

    fn take_back(&mut self, mark: Mark) {
        let handle = self.running().handle;
        for (key, old) in self.journal.drain(mark.writes..).rev() {
            let key = &self.journal_bytes[key];
            match old {
                Some(old) => self.ctx.state.put(key, &self.journal_bytes[old]),
                None => self.ctx.state.delete(key),
            }
        }
        for request in self.sends.drain(mark.sends..) {
            self.ctx.vacate(handle, request.to.subnet, &ReturnStack::default());
        }
        self.timers.truncate(mark.timers);
    }

    /// Whatever the ending: the lines before a trap are the ones most wanted.
    pub(crate) fn keep_logs(&mut self) {
        let handle = self.running().handle;
        while let Some(line) = self.lines.pop_front() {
            logs::append(&mut self.ctx, handle, line);
        }
    }

    fn running(&mut self) -> &mut Running {
        self.running.as_mut().expect("a handler has begun")
    }

    fn point_at(&mut self, key: &[u8]) {
        self.check_fence(key);
        self.point_past_the_fence(key);
    }

    #[inline]
    fn point_past_the_fence(&mut self, key: &[u8]) {
        let prefix_len = self.running().prefix_len;
        self.key.truncate(prefix_len);
        self.key.extend_from_slice(key);
        self.levels_before = self.ctx.state.levels_descended();
        if let Some(cell) = self.payer() {
            pay_for_disk(&mut self.ctx, cell.tenant, |it| it.fetch_key(cell, &self.key));
        }
    }

    #[inline]
    fn hidden_map_of(&self, key: &[u8]) -> Option<&String> {
        let before = &self.hidden[..self.hidden.partition_point(|it| it.as_bytes() <= key)];
        before.last().filter(|it| key.starts_with(it.as_bytes()))
    }

    /// Moves the key pointed at past each hidden map that comes next. Like [`pay_for_disk`], this is outside the message's own gas.
    #[cold]
    fn skip_hidden_maps(&mut self, far: &[u8], is_backwards: bool) {
        let Running { handle, prefix_len, .. } = *self.running();
        let cell = self.ctx.id(handle);
        loop {
            let levels_before = self.ctx.state.levels_descended();
            let Some(found) = self.seek_towards(far, is_backwards).map(|(key, _)| key.to_vec()) else {
                return;
            };
            self.ctx.charge(
                cell.tenant,
                gas::of_read(found.len(), self.ctx.state.levels_descended() - levels_before),
            );
            let Some(map) = self.hidden_map_of(&found[prefix_len..]) else { return };
            let map = KeyRange::under(keys::cell_data(cell, map.as_bytes()));
            self.key = if is_backwards { map.start } else { map.end };
            if self.payer().is_some() {
                pay_for_disk(&mut self.ctx, cell.tenant, |it| it.fetch_key(cell, &found));
            }
        }
    }

    /// The nearest entry between the key pointed at and `far`.
    fn seek_towards(&mut self, far: &[u8], is_backwards: bool) -> Option<(&[u8], &[u8])> {
        let (start, end) = if is_backwards { (far, &self.key[..]) } else { (&self.key[..], far) };
        self.ctx.state.seek(start, end, is_backwards)
    }

    /// The running cell, if its tenant pays for the disk.
    fn payer(&mut self) -> Option<CellId> {
        let Running { handle, pays_for_disk, .. } = *self.running();
        pays_for_disk.then(|| self.ctx.id(handle))
    }

    /// Notes what is under the key pointed at, and returns the storage that it takes.
    fn journal_old_value(&mut self) -> u64 {
        let mut note = |bytes: &[u8]| {
            self.journal_bytes.extend_from_slice(bytes);
            self.journal_bytes.len() - bytes.len()..self.journal_bytes.len()
        };
        let old = self.ctx.state.get(&self.key);
        self.journal.push((note(&self.key), old.map(note)));
        self.replaced_bytes = old.map_or(0, <[u8]>::len);
        old.map_or(0, |old| row_bytes(&self.key, old))
    }

    /// Rule `quota.storage`. A tenant over its quota may still do whatever does not make it grow.
    fn resize(&mut self, before: u64, after: u64) -> Result<(), Failure> {
        self.running().added_bytes += after as i64 - before as i64;
        let Running { handle, limit, added_bytes, .. } = *self.running();
        if after <= before || added_bytes <= 0 {
            return Ok(());
        }
        let added = added_bytes as u64;
        self.running().peak_bytes = self.running().peak_bytes.max(added);
        let account = self.ctx.account(self.ctx.id(handle).tenant);
        let fits = match limit {
            StorageLimit::Quota => account.can_store(added),
            StorageLimit::HalfTheOverdraft => account.can_overdraw(added),
            StorageLimit::QuotaAtTheEnd | StorageLimit::None => true,
        };
        if fits { Ok(()) } else { Err(storage_is_full()) }
    }
}

/// Rule `gas.disk`. It is charged apart from the message's own gas, so no ending depends on it.
pub(crate) fn pay_for_disk(
    ctx: &mut BlockContext,
    tenant: TenantId,
    fetch: impl FnOnce(&mut BlockContext) -> Fetch,
) {
    let gas = gas::of_disk(fetch(ctx), |gas| ctx.price_of_unlisted(tenant, gas));
    if gas > 0 {
        ctx.charge(tenant, gas);
    }
}

/// Reads or writes a row that the platform keeps on one of the cell's handlers, and charges for how far away it was.
pub(crate) fn charge_for_row<T>(
    ctx: &mut BlockContext,
    cell @ CellId { tenant, .. }: CellId,
    key: &[u8],
    access: impl FnOnce(&mut State) -> T,
) -> T {
    if ctx.pays_for_disk(tenant) {
        pay_for_disk(ctx, tenant, |it| it.fetch_handler_row(cell, key));
    }
    let levels_before = ctx.state.levels_descended();
    ctx.state.get(key);
    ctx.charge(tenant, ROW_GAS + gas::of_write_depth(ctx.state.levels_descended() - levels_before));
    access(&mut ctx.state)
}

pub(crate) fn storage_is_full() -> Failure {
    Failure::OverQuota("the tenant's storage is full".into())
}
