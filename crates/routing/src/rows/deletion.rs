//! **`delete.drain`.** A deleted cell takes no more calls, but keeps its row until the answers to its own calls have run.
//!
//! An answer carries the duty to answer someone else, so it must find its cell. Once nothing can come, the row goes, and with
//! it all that a client can read. Execution then frees the other rows over many blocks.
//!
//! Deletion frees a cell's name and its place in the quota. Calls to it, even waiting ones, get
//! `UnknownCell`, and its timers are dropped. Answers still run, and its row goes once it has no message or
//! unanswered call.
//!
//! Only that frees its storage. So its answers are not held until the tenant has passed its overdraft by
//! 8 MiB, and by 17 KiB for each call that was in flight at the deletion.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::keys::KeyRange;
use tess_protocol::{CellId, TenantId, catalog, keys};

use crate::accept::passes::NONCE_ROW_BYTES;
use crate::bounds::{HELD_CELLS_WOKEN_MAX, LOOKUP_GAS};
use crate::layout::{self, Rows};
use crate::queues::held::Kind;
use crate::{BlockContext, Body, CellHandle, Message, Name, ReturnStack, count_module_users};

/// The part of a cell's row that its deletion needs.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Life {
    pub stage: Stage,
    pub guest_nonces: GuestNonces,
}

/// The first two are encoded as the flag that version 10 had here.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    #[default]
    Living,
    Deleted,
    /// Rule `migration.copy`. It lives, and each key that it writes is marked.
    Migrating,
}

/// How a cell's guests' nonces were counted (rule `calls.guests`), so that deleting them gives back exactly that.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct GuestNonces {
    /// Against the half of the tenant's storage that guests may take.
    pub(crate) within_cap: u32,
    /// Against nothing, not even storage.
    pub(crate) trickled: u32,
    /// Against the `guest_nonce_bytes` of a pass policy, besides one of the above.
    pub(crate) under_policy: u32,
}

impl GuestNonces {
    pub fn count(&self) -> u32 {
        self.within_cap.saturating_add(self.trickled)
    }

    /// What those that take no storage would take.
    pub fn uncounted_bytes(&self) -> u64 {
        u64::from(self.trickled) * NONCE_ROW_BYTES
    }

    /// The storage that deleting one more of the cell's nonces frees. Those that took none are reckoned to come first.
    pub fn free_one(&mut self) -> u64 {
        let is_counted = self.trickled == 0;
        self.trickled = self.trickled.saturating_sub(1);
        if is_counted { NONCE_ROW_BYTES } else { 0 }
    }
}

fn drain_limit_key(cell: CellId) -> Vec<u8> {
    layout::numbered(layout::draining(cell.tenant), cell.number.into())
}

impl BlockContext {
    pub fn is_deleted(&self, handle: CellHandle) -> bool {
        self.row(handle).life.stage == Stage::Deleted
    }

    pub fn begin_drain(&mut self, handle: CellHandle) {
        self.row_mut(handle).life.stage = Stage::Deleted;
        if self.awaits_answers(handle) || self.holds(self.id(handle), Kind::Step) {
            let limit = self.account_of(handle).drain_limit(self.row(handle).in_flight_for_others.total());
            self.state.write(&drain_limit_key(self.id(handle)), &limit);
        }
        // Any held step ends the wait of the cell's deferred answers. This one then fails, with nobody to tell.
        let to = self.id(handle);
        if self.holds(to, Kind::Callback) {
            let (body, ticket) =
                (Body::Call { from: to, method: Name::default().into(), args: Vec::new() }, self.ticket());
            self.push_held(Kind::Step, ticket, &Message { to, body, return_stack: ReturnStack::default() });
        }
    }

    /// Whether the cell is deleted, and its steps may run though the overdraft of storage is spent. Only they can make room.
    pub(crate) fn may_drain(&mut self, handle: CellHandle) -> bool {
        self.is_deleted(handle) && {
            let (limit, account) =
                (self.state.read::<u64>(&drain_limit_key(self.id(handle))), self.account_of(handle));
            !account.runs_nothing() && limit.is_some_and(|limit| account.usage.storage_bytes < limit)
        }
    }

    /// Gives such cells a turn.
    pub(crate) fn wake_draining(&mut self, tenant: TenantId) {
        let (rows, mut numbers) = (KeyRange::under(layout::draining(tenant)), Vec::new());
        self.state.scan(&rows.start, &rows.end, |key, _| {
            numbers.push(layout::number_of(key) as u32);
            numbers.len() < HELD_CELLS_WOKEN_MAX
        });
        for number in numbers {
            self.charge(tenant, LOOKUP_GAS);
            if let Some(handle) = self.open_cell(CellId { subnet: self.router.here, tenant, number })
                && self.released_kind(handle).is_some()
            {
                self.wake_as_backlog(handle);
            }
        }
    }

    /// The same as [`BlockContext::open_cell`], but `None` for a cell that has been deleted and is draining.
    pub fn open_living_cell(&mut self, id: CellId) -> Option<CellHandle> {
        self.open_cell(id).filter(|handle| !self.is_deleted(*handle))
    }

    pub(crate) fn count_guest_nonce(&mut self, cell: CellId, is_trickled: bool, is_under_policy: bool) {
        let Some(handle) = self.open_cell(cell) else { return };
        let counts = &mut self.row_mut(handle).life.guest_nonces;
        counts.trickled = counts.trickled.saturating_add(is_trickled.into());
        counts.within_cap = counts.within_cap.saturating_add((!is_trickled).into());
        counts.under_policy = counts.under_policy.saturating_add(is_under_policy.into());
    }

    /// Counts some of an imported cell's nonces, all of which took storage, as guests'. Returns false if the tenant stores too little for that to be true.
    pub fn count_imported_guest_nonces(&mut self, handle: CellHandle, count: u32) -> bool {
        let (tenant, bytes) = (self.id(handle).tenant, u64::from(count) * NONCE_ROW_BYTES);
        let usage = self.usage_mut(tenant);
        if usage.passless_nonce_bytes + bytes > usage.storage_bytes {
            return false;
        }
        let counts = &mut self.row_mut(handle).life.guest_nonces;
        counts.within_cap = counts.within_cap.saturating_add(count);
        self.count_passless_bytes(tenant, bytes);
        true
    }

    /// Lets other guests have the room of these nonces, all of which have been deleted.
    pub fn release_guest_nonces(&mut self, cell: CellId, nonces: GuestNonces) {
        let bytes = |nonces: u32| u64::from(nonces) * NONCE_ROW_BYTES;
        let usage = self.usage_mut(cell.tenant);
        usage.passless_nonce_bytes = usage.passless_nonce_bytes.saturating_sub(bytes(nonces.within_cap));
        if nonces.under_policy > 0 {
            let key = layout::guest_nonce_bytes(cell.tenant);
            match self.state.read::<u64>(&key).unwrap_or(0).saturating_sub(bytes(nonces.under_policy)) {
                0 => self.state.delete(&key),
                used => _ = self.state.write(&key, &used),
            }
        }
    }

    /// Call it at the end of a block, once the cell is saved. Only a block that opens a cell can leave it idle.
    pub(crate) fn remove_if_drained(&mut self, handle: CellHandle) {
        let cell = self.id(handle);
        if self.is_deleted(handle) && self.is_idle(handle) {
            let (module, nonces) = (self.row(handle).summary.module, self.row(handle).life.guest_nonces);
            self.state.delete_long(&keys::cell(cell));
            count_module_users(&mut self.state, cell.tenant, &module, -1);
            self.state.write(&catalog::deletion(cell), &nonces);
        }
    }
}
