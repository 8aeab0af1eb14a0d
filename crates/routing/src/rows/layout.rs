//! The rows that are the replicas' own business. Those that clients read are in [`tess_protocol::keys`].
//!
//! A value has at most 1 MiB. The ledger, a cell's row and a stream's lanes grow with the tenants, so they go
//! on in further values. See journal/bugs/bug-111-rows-too-large-to-store.md.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;
use tess_protocol::keys::{self, KeyRange, PRIVATE};
use tess_protocol::{CellId, SubnetId, TenantId, Time, decode, encode};
use tess_state::{State, VALUE_BYTES_MAX};

use crate::accept::outcomes::append;
use crate::bounds::ROW_OVERHEAD_BYTES;

// Tag 0 is that of `keys::ledger`, and tag 96 that of `keys::time_row`.
const USAGE: u8 = 1;
const OUTCOME_MARKS: u8 = 2;
const DRAW_WANTED: u8 = 3;
const DRAW_REQUESTS: u8 = 4;
const INBOXES: u8 = 5;
const EARLY_CALLS: u8 = 6;
const TIMERS: u8 = 7;
const RESIDENT_MODULES: u8 = 8;
const HELD: u8 = 9;
const LANES: u8 = 10;
const GUEST_NONCE_BYTES: u8 = 16;
const LAST_FORWARDED: u8 = 18;
const FORMER_MODULES: u8 = 19;
const AUTHOR_PEAKS: u8 = 20;
const WAITING_PLACES: u8 = 24;
const WAITING_CALLS: u8 = 25;
const CELL_PACES: u8 = 26;
const WRITE_OFF: u8 = 27;
const WARM_NODES: u8 = 32;
const RESTS: u8 = 33;
const OUTCOME_LISTS: u8 = 34;
const SHORTAGES: u8 = 40;
const SWEEPS: u8 = 41;
const FORMER_METHODS: u8 = 48;
const TIMER_COUNTS: u8 = 49;
const NEXT_PURGE: u8 = 56;
const NEXT_PURGED_CELLS: u8 = 57;
const MIGRATION_TURNS: u8 = 58;
const DRAINING: u8 = 59;
const MIGRATION_OWNERS: u8 = 60;
const MIGRATION_COPIES: u8 = 72;
const BARRIERS: u8 = 73;
const ADMISSIONS: u8 = 77;
const UPLOADS: u8 = 104;
const UPLOADED_PARTS: u8 = 105;
const COMPILATIONS: u8 = 106;

pub fn usage(tenant: TenantId) -> Vec<u8> {
    of_tenant(USAGE, tenant)
}

/// How much the nonces of the tenant's callers without a pass take, as a `u64`.
pub(crate) fn guest_nonce_bytes(tenant: TenantId) -> Vec<u8> {
    of_tenant(GUEST_NONCE_BYTES, tenant)
}

pub(crate) fn author_peaks(tenant: TenantId) -> Vec<u8> {
    of_tenant(AUTHOR_PEAKS, tenant)
}

pub(crate) fn write_off() -> Vec<u8> {
    vec![PRIVATE, WRITE_OFF]
}

pub(crate) fn outcome_marks() -> Vec<u8> {
    vec![PRIVATE, OUTCOME_MARKS]
}

/// By height, the ids and places of a block's outcomes, if their replies are large.
pub(crate) fn outcome_lists() -> Vec<u8> {
    vec![PRIVATE, OUTCOME_LISTS]
}

pub fn draw_wanted() -> Vec<u8> {
    vec![PRIVATE, DRAW_WANTED]
}

pub fn draw_requests() -> Vec<u8> {
    vec![PRIVATE, DRAW_REQUESTS]
}

pub fn resident_modules() -> Vec<u8> {
    vec![PRIVATE, RESIDENT_MODULES]
}

pub(crate) fn inboxes() -> Vec<u8> {
    vec![PRIVATE, INBOXES]
}

pub fn inbox(cell: CellId) -> Vec<u8> {
    let mut key = of_tenant(INBOXES, cell.tenant);
    key.extend(cell.number.to_be_bytes());
    key
}

/// The digest of the types that the cell's method first had, while it has others or is gone (rule `types.untyped`).
/// For a manager, `method` is the name of a family, and the types are those of its `init`.
pub fn former_method(cell: CellId, method: &str) -> Vec<u8> {
    of_handler(FORMER_METHODS, cell, method)
}

/// Under it, version 9 noted the modules that the cell had left.
pub fn former_modules(cell: CellId) -> Vec<u8> {
    of_handler(FORMER_MODULES, cell, "")
}

/// The key from which the next block looks for a deleted cell to purge, while there are any.
pub fn next_purge() -> Vec<u8> {
    vec![PRIVATE, NEXT_PURGE]
}

/// The same among one tenant's deleted cells.
pub fn next_purged_cell(tenant: TenantId) -> Vec<u8> {
    of_tenant(NEXT_PURGED_CELLS, tenant)
}

/// While the tenant has migrations: the block time of its last turn, and the number of the cell that goes next.
/// The time is [`Time::NEVER`] if an earlier version has left them waiting for the end of a suspension.
pub fn migration_turn(tenant: TenantId) -> Vec<u8> {
    of_tenant(MIGRATION_TURNS, tenant)
}

/// While the cell's maps are being copied, a digest of the owners who asked for that.
pub fn migration_owners(cell: CellId) -> Vec<u8> {
    numbered(of_tenant(MIGRATION_OWNERS, cell.tenant), cell.number.into())
}

/// While the cell's maps are being copied, their new prefixes.
pub fn migration_copies(cell: CellId) -> Vec<u8> {
    numbered(of_tenant(MIGRATION_COPIES, cell.tenant), cell.number.into())
}

/// The operator's calls of `admit` that have asked another subnet, and the barriers behind them, while there are any.
pub fn admissions() -> Vec<u8> {
    vec![PRIVATE, ADMISSIONS]
}

/// The list of the tenant's modules that are being uploaded or compiled, while there are any.
pub fn uploads(tenant: TenantId) -> Vec<u8> {
    of_tenant(UPLOADS, tenant)
}

pub fn uploaded_part(tenant: TenantId, module: &Hash, index: u8) -> Vec<u8> {
    [&of_tenant(UPLOADED_PARTS, tenant)[..], &module.0, &[index]].concat()
}

/// Under it, [`numbered`] by tickets, are the calls that wait for a large module to be compiled.
pub fn compilations() -> Vec<u8> {
    vec![PRIVATE, COMPILATIONS]
}

/// The tenant's calls of `barrier` that wait for upgrades, while there are any.
pub fn barriers(tenant: TenantId) -> Vec<u8> {
    of_tenant(BARRIERS, tenant)
}

/// By number, the tenant's cells that awaited answers when they were deleted, each with the storage up to which those may run.
pub fn draining(tenant: TenantId) -> Vec<u8> {
    of_tenant(DRAINING, tenant)
}

/// A [`crate::TimerCount`], if any of the cell's timers for that handler have yet to run.
pub fn timer_count(cell: CellId, handler: &str) -> Vec<u8> {
    of_handler(TIMER_COUNTS, cell, handler)
}

fn of_handler(table: u8, cell: CellId, handler: &str) -> Vec<u8> {
    [&of_tenant(table, cell.tenant)[..], &cell.number.to_be_bytes(), handler.as_bytes()].concat()
}

pub(crate) fn all_held() -> Vec<u8> {
    vec![PRIVATE, HELD]
}

/// The tenant's held messages of one kind. Under it are the cell's number and then a ticket, both [`numbered`].
pub fn held(tenant: TenantId, kind: u8) -> Vec<u8> {
    let mut key = of_tenant(HELD, tenant);
    key.push(kind);
    key
}

/// What the first of the cell's deferred messages of that kind lacked, and the module that it ran in.
pub(crate) fn shortage(cell: CellId, kind: u8) -> Vec<u8> {
    let mut key = of_tenant(SHORTAGES, cell.tenant);
    key.push(kind);
    key.extend(cell.number.to_be_bytes());
    key
}

/// How far the blocks have got in going round the tenant's deferred messages of that kind.
pub(crate) fn sweep(tenant: TenantId, kind: u8) -> Vec<u8> {
    [&of_tenant(SWEEPS, tenant)[..], &[kind]].concat()
}

/// The number of the last message from that sender among the forwarded ones in the cell's inbox, while it is there.
pub(crate) fn last_forwarded(cell: CellId, sender: CellId) -> Vec<u8> {
    let mut key = of_tenant(LAST_FORWARDED, cell.tenant);
    append(&(cell.number, sender), &mut key);
    key
}

/// Under it, [`numbered`] by ticket, is what each call that waits for room waits for.
pub fn waiting_places() -> Vec<u8> {
    vec![PRIVATE, WAITING_PLACES]
}

/// The same for the calls themselves.
pub(crate) fn waiting_calls() -> Vec<u8> {
    vec![PRIVATE, WAITING_CALLS]
}

/// What the tenant has forwarded to that subnet in the chains that one cell of another tenant began.
pub(crate) fn cell_pace(tenant: TenantId, subnet: SubnetId, first: CellId) -> Vec<u8> {
    let mut key = of_tenant(CELL_PACES, tenant);
    append(&(subnet, first), &mut key);
    key
}

pub(crate) fn all_warm_nodes() -> Vec<u8> {
    vec![PRIVATE, WARM_NODES]
}

/// Under it, [`numbered`] by tickets, are lists of cells' numbers with the names of their nodes.
pub(crate) fn warm_nodes(tenant: TenantId) -> Vec<u8> {
    of_tenant(WARM_NODES, tenant)
}

pub(crate) fn early_calls(tenant: TenantId) -> Vec<u8> {
    of_tenant(EARLY_CALLS, tenant)
}

pub(crate) fn all_timers() -> Vec<u8> {
    vec![PRIVATE, TIMERS]
}

pub fn timers(tenant: TenantId) -> Vec<u8> {
    of_tenant(TIMERS, tenant)
}

pub fn timer(tenant: TenantId, at: Time, ticket: u64) -> Vec<u8> {
    numbered(numbered(timers(tenant), at.0), ticket)
}

pub(crate) fn stream_head(peer: SubnetId) -> Vec<u8> {
    keys::stream_head(peer)
}

pub fn slices(peer: SubnetId) -> Vec<u8> {
    [&keys::stream(peer)[..], &[1]].concat()
}

pub(crate) fn lanes(peer: SubnetId) -> Vec<u8> {
    of_lanes(peer, 0)
}

/// Under it, [`numbered`] as the slices are, is how much of each belongs to which lane.
pub(crate) fn slice_bytes(peer: SubnetId) -> Vec<u8> {
    of_lanes(peer, 1)
}

pub(crate) fn lane_queues(peer: SubnetId) -> Vec<u8> {
    of_lanes(peer, 2)
}

/// Under it, [`numbered`] by their blocks, are the calls to the peer that have had no answer (rule `messages.open`).
pub fn open_calls(peer: SubnetId) -> Vec<u8> {
    of_lanes(peer, 3)
}

/// Under it, [`numbered`] from 0, are the parts of a long row after the first. No such prefix begins another.
fn rest_of(key: &[u8]) -> Vec<u8> {
    encode(&(PRIVATE, RESTS, key))
}

fn of_lanes(peer: SubnetId, part: u8) -> Vec<u8> {
    let [high, low] = peer.0.to_be_bytes();
    vec![PRIVATE, LANES, high, low, part]
}

fn of_tenant(table: u8, tenant: TenantId) -> Vec<u8> {
    let mut key = Vec::with_capacity(24);
    key.extend([PRIVATE, table]);
    key.extend(tenant.0.to_be_bytes());
    key
}

/// The key of one row of a queue.
pub fn numbered(mut prefix: Vec<u8>, number: u64) -> Vec<u8> {
    prefix.extend(number.to_be_bytes());
    prefix
}

/// The inverse of [`numbered`].
pub(crate) fn number_of(key: &[u8]) -> u64 {
    key.last_chunk().map_or(0, |number| u64::from_be_bytes(*number))
}

/// What a row counts for in its tenant's storage.
pub fn row_bytes(key: &[u8], value: &[u8]) -> u64 {
    (key.len() + value.len()) as u64 + ROW_OVERHEAD_BYTES
}

/// The state as a table of typed rows.
///
/// A state whose disk has failed finds nothing, so no caller may count on a row being there. It never finds
/// wrong bytes: it checks what it loads against its hashes.
pub trait Rows {
    fn read<T: BorshDeserialize>(&mut self, key: &[u8]) -> Option<T>;

    /// The first row under `prefix`, with its key.
    fn first<T: BorshDeserialize>(&mut self, prefix: Vec<u8>) -> Option<(Vec<u8>, T)>;

    /// Not for long rows.
    fn read_all<T: BorshDeserialize>(&mut self, prefix: Vec<u8>, visit: impl FnMut(&[u8], T));

    /// Returns the row's [`row_bytes`]. It must fit in one value whatever happens, or else every replica stops.
    fn write(&mut self, key: &[u8], row: &impl BorshSerialize) -> u64;

    /// For a row that may outgrow one value, as any may that has an entry for each tenant. What does not fit under its key
    /// goes in further values, which [`Rows::read`] and [`Rows::first`] join.
    fn write_long(&mut self, key: &[u8], row: &impl BorshSerialize);

    fn delete_long(&mut self, key: &[u8]);
}

impl Rows for State {
    fn read<T: BorshDeserialize>(&mut self, key: &[u8]) -> Option<T> {
        let value = self.get(key)?;
        if value.len() < VALUE_BYTES_MAX {
            return Some(decode_row(value));
        }
        let (mut whole, rest) = (value.to_vec(), KeyRange::under(rest_of(key)));
        self.scan(&rest.start, &rest.end, |_, part| {
            whole.extend(part);
            true
        });
        // If the disk has failed meanwhile, parts are missing.
        self.health().is_ok().then(|| decode_row(&whole))
    }

    fn first<T: BorshDeserialize>(&mut self, prefix: Vec<u8>) -> Option<(Vec<u8>, T)> {
        let range = KeyRange::under(prefix);
        let (key, value) = self.next(&range.start, &range.end)?;
        let key = key.to_vec();
        let row = if value.len() < VALUE_BYTES_MAX { decode_row(value) } else { self.read(&key)? };
        Some((key, row))
    }

    fn read_all<T: BorshDeserialize>(&mut self, prefix: Vec<u8>, mut visit: impl FnMut(&[u8], T)) {
        let range = KeyRange::under(prefix);
        self.scan(&range.start, &range.end, |key, value| {
            visit(key, decode_row(value));
            true
        });
    }

    fn write(&mut self, key: &[u8], row: &impl BorshSerialize) -> u64 {
        row_bytes(key, self.put_with(key, |value| append(row, value)))
    }

    fn write_long(&mut self, key: &[u8], row: &impl BorshSerialize) {
        delete_rest(self, key);
        let mut rest = Vec::new();
        self.put_with(key, |value| {
            append(row, value);
            rest = value.split_off(value.len().min(VALUE_BYTES_MAX));
        });
        for (part, number) in rest.chunks(VALUE_BYTES_MAX).zip(0..) {
            self.put(&numbered(rest_of(key), number), part);
        }
    }

    fn delete_long(&mut self, key: &[u8]) {
        delete_rest(self, key);
        self.delete(key);
    }
}

fn delete_rest(state: &mut State, key: &[u8]) {
    if state.get(key).is_some_and(|value| value.len() == VALUE_BYTES_MAX) {
        let rest = KeyRange::under(rest_of(key));
        state.delete_range(&rest.start, &rest.end);
    }
}

pub(crate) fn decode_row<T: BorshDeserialize>(value: &[u8]) -> T {
    decode(value).expect("only this code writes rows")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_row_reads_back_whole_and_leaves_nothing_behind() {
        const MAX: usize = VALUE_BYTES_MAX;
        let row_of = |bytes: usize| Vec::from_iter((4..bytes).map(|index| (index % 251) as u8));
        let (mut state, mut version) = (State::in_memory(), 0);
        let mut root = |state: &mut State| {
            version += 1;
            state.commit(version).unwrap().root()
        };
        // Its key begins with the other's.
        state.write_long(b"row\0", &row_of(MAX + 9));
        let without = root(&mut state);
        for bytes in [9, MAX - 1, MAX, MAX + 1, 3 * MAX + 1, 2 * MAX, MAX + 1, MAX, 2 * MAX, 9, 2 * MAX] {
            let row = row_of(bytes);
            state.write_long(b"row", &row);
            assert!(state.read(b"row") == Some(row.clone()), "{bytes}");
            assert!(state.first(b"r".into()) == Some((b"row".into(), row.clone())), "{bytes}");
            if bytes <= MAX {
                let mut plain = State::in_memory();
                plain.write_long(b"row\0", &row_of(MAX + 9));
                plain.write(b"row", &row);
                assert_eq!(root(&mut state), root(&mut plain), "{bytes}");
            }
        }
        state.delete_long(b"row");
        assert_eq!(root(&mut state), without);
    }
}
