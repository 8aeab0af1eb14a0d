//! The rows that are the replicas' own business. Those that clients read are in [`tess_protocol::keys`].

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::keys::{self, KeyRange, PRIVATE};
use tess_protocol::{CellId, SubnetId, TenantId, Time, decode};
use tess_state::State;

use crate::bounds::ROW_OVERHEAD_BYTES;
use crate::outcomes::append;

const LEDGER: u8 = 0;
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
const VISITOR_QUEUES: u8 = 17;
const WAITING_PLACES: u8 = 24;
const WAITING_CALLS: u8 = 25;
const CELL_PACES: u8 = 26;
const WARM_NODES: u8 = 32;

pub(crate) fn ledger() -> Vec<u8> {
    vec![PRIVATE, LEDGER]
}

pub(crate) fn usage(tenant: TenantId) -> Vec<u8> {
    of_tenant(USAGE, tenant)
}

/// How much the nonces of the tenant's callers without a pass take, as a `u64`.
pub(crate) fn guest_nonce_bytes(tenant: TenantId) -> Vec<u8> {
    of_tenant(GUEST_NONCE_BYTES, tenant)
}

pub(crate) fn outcome_marks() -> Vec<u8> {
    vec![PRIVATE, OUTCOME_MARKS]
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

pub(crate) fn inbox(cell: CellId) -> Vec<u8> {
    let mut key = of_tenant(INBOXES, cell.tenant);
    key.extend(cell.number.to_be_bytes());
    key
}

/// The tenant's held messages of one kind. Under it are the cell's number and then a ticket, both [`numbered`].
pub(crate) fn held(tenant: TenantId, kind: u8) -> Vec<u8> {
    let mut key = of_tenant(HELD, tenant);
    key.push(kind);
    key
}

pub(crate) fn visitor_queue(cell: CellId, sender: TenantId) -> Vec<u8> {
    let mut key = of_tenant(VISITOR_QUEUES, cell.tenant);
    key.extend(cell.number.to_be_bytes());
    key.extend(sender.0.to_be_bytes());
    key
}

/// Under it, [`numbered`] by ticket, is what each call that waits for room waits for.
pub(crate) fn waiting_places() -> Vec<u8> {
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

/// Under it, [`numbered`] by tickets, are lists of the names of nodes.
pub(crate) fn warm_nodes(tenant: TenantId) -> Vec<u8> {
    of_tenant(WARM_NODES, tenant)
}

pub(crate) fn early_calls(tenant: TenantId) -> Vec<u8> {
    of_tenant(EARLY_CALLS, tenant)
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

    fn read_all<T: BorshDeserialize>(&mut self, prefix: Vec<u8>, visit: impl FnMut(&[u8], T));

    /// Returns the row's [`row_bytes`].
    fn write(&mut self, key: &[u8], row: &impl BorshSerialize) -> u64;
}

impl Rows for State {
    fn read<T: BorshDeserialize>(&mut self, key: &[u8]) -> Option<T> {
        self.get(key).map(decode_row)
    }

    fn first<T: BorshDeserialize>(&mut self, prefix: Vec<u8>) -> Option<(Vec<u8>, T)> {
        let range = KeyRange::under(prefix);
        self.next(&range.start, &range.end).map(|(key, value)| (key.to_vec(), decode_row(value)))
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
}

pub(crate) fn decode_row<T: BorshDeserialize>(value: &[u8]) -> T {
    decode(value).expect("only this code writes rows")
}

/// Decodes a field that a later version has added at the end of a row. An upgrade keeps the state, so rows without it remain.
pub(crate) fn added_field<T: BorshDeserialize + Default>(row: &mut impl Read) -> io::Result<T> {
    let mut first = [0];
    match row.read(&mut first)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first.chain(row)),
    }
}

/// Skips an added field that is no longer used. It keeps its place, since later fields follow it.
pub(crate) fn retired_field<T: BorshDeserialize + Default>(row: &mut impl Read) -> io::Result<T> {
    added_field::<T>(row).map(|_| T::default())
}
