//! Where things are in a subnet's state trie. Numbers in keys are big-endian, so that keys sort as they do.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::{Hash, PublicKey};

use crate::{CellId, Height, NodeIndex, SubnetId, TenantId};

const CHAIN: u8 = 0;
pub(crate) const TENANTS: u8 = 1;
const CELLS: u8 = 2;
const STREAMS: u8 = 3;
const OUTCOMES: u8 = 4;
/// The first byte of rows that only replicas need to understand, such as inboxes and timers.
pub const PRIVATE: u8 = 5;

/// The keys from `start` up to, but not including, `end`.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct KeyRange {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
    pub limit: Limit,
}

/// How much of a range a reader wants. A proof may stop once it shows this many entries, or this many bytes of their
/// keys and values.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Limit {
    pub entries: u32,
    pub bytes: u32,
    /// Whether those are the range's last entries, and not its first.
    #[borsh(skip)]
    pub is_backwards: bool,
}

impl Limit {
    pub const NONE: Self = Self { entries: u32::MAX, bytes: u32::MAX, is_backwards: false };

    pub fn is_reached(self, entries: usize, bytes: usize) -> bool {
        entries >= self.entries as usize || bytes >= self.bytes as usize
    }
}

/// The bit of the start's length which says that a limit follows the end. A range without one is two Borsh strings.
const HAS_LIMIT: u32 = 1 << 31;
/// The bit beside it for [`Limit::is_backwards`].
const IS_BACKWARDS: u32 = 1 << 30;

impl BorshSerialize for KeyRange {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let limit = Some(self.limit).filter(|limit| *limit != Limit::NONE);
        (self.start.len() as u32
            | limit.map_or(0, |it| HAS_LIMIT | (u32::from(it.is_backwards) * IS_BACKWARDS)))
        .serialize(writer)?;
        writer.write_all(&self.start)?;
        self.end.serialize(writer)?;
        limit.map_or(Ok(()), |limit| limit.serialize(writer))
    }
}

impl BorshDeserialize for KeyRange {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let length = u32::deserialize_reader(reader)?;
        let flags = if length & HAS_LIMIT == 0 { 0 } else { length & (HAS_LIMIT | IS_BACKWARDS) };
        let start = u8::vec_from_reader(length ^ flags, reader)?.expect("bytes are read in bulk");
        let end = Vec::deserialize_reader(reader)?;
        let limit = if flags == 0 { Limit::NONE } else { Limit::deserialize_reader(reader)? };
        Ok(Self { start, end, limit: Limit { is_backwards: flags & IS_BACKWARDS != 0, ..limit } })
    }
}

impl KeyRange {
    pub fn new(start: Vec<u8>, end: Vec<u8>) -> Self {
        Self { start, end, limit: Limit::NONE }
    }

    pub fn only(key: impl Into<Vec<u8>>) -> Self {
        let key = key.into();
        Self { end: [&key[..], &[0]].concat(), start: key, limit: Limit::NONE }
    }

    /// Every key that starts with `prefix`, which must itself start with one of this module's tags.
    pub fn under(prefix: Vec<u8>) -> Self {
        let last = prefix.iter().rposition(|byte| *byte < u8::MAX).expect("no tag is 0xff");
        let mut end = prefix[..=last].to_vec();
        end[last] += 1;
        Self::new(prefix, end)
    }

    /// What is left of it once it has been read, in its direction, up to and including `key`.
    pub fn after(&self, key: &[u8]) -> Self {
        match self.limit.is_backwards {
            true => Self { start: self.start.clone(), end: key.into(), limit: self.limit },
            false => Self { start: [key, &[0]].concat(), end: self.end.clone(), limit: self.limit },
        }
    }

    /// Whether it has only cells' own rows: their stores, nonces and logs.
    pub fn is_of_cells(&self) -> bool {
        self.start.first() == Some(&CELLS) && self.end.first() == Some(&CELLS)
    }

    pub fn bounds(&self) -> (&[u8], &[u8]) {
        (&self.start, &self.end)
    }
}

/// The block that this state is the result of.
pub fn last_block() -> Vec<u8> {
    vec![CHAIN, 0]
}

/// Rule `slices.origins`. The [`crate::TimeGaps`] between the dates of those slices from `peer` that version 15 or older made.
pub fn stamp_gaps(peer: SubnetId) -> Vec<u8> {
    [[CHAIN, 24], peer.0.to_be_bytes()].concat()
}

/// Rule `calls.time`. The root of a [`crate::time_proof::SaltTree`], as 32 bare bytes.
pub fn time_row(author: NodeIndex, slot: u8) -> Vec<u8> {
    vec![PRIVATE, 96, author.0, slot]
}

/// Rule `slices.origins`. How far this subnet has got in the run of the peer's `maker` from which it last took a slice.
pub fn latest_run(peer: SubnetId, maker: NodeIndex) -> [u8; 5] {
    let [high, low] = peer.0.to_be_bytes();
    [CHAIN, 25, high, low, maker.0]
}

/// A list of the same for the runs before it, oldest first.
pub fn earlier_runs(peer: SubnetId, maker: NodeIndex) -> [u8; 5] {
    let [high, low] = peer.0.to_be_bytes();
    [CHAIN, 26, high, low, maker.0]
}

/// Rule `slices.origins`. A number that changes whenever the chain has stood still.
pub fn last_pause() -> [u8; 2] {
    [CHAIN, 27]
}

/// Rule `realign.proof`. The answer to the last question of the `restored` subnet.
pub fn realign_answer(restored: SubnetId) -> Vec<u8> {
    [&realign_answers()[..], &restored.0.to_be_bytes()].concat()
}

/// There is a row under this once any peer has been restored and realigned.
pub fn realign_answers() -> Vec<u8> {
    vec![CHAIN, 28]
}

/// The chain's [`crate::TimeGaps`].
pub fn time_gaps() -> Vec<u8> {
    vec![CHAIN, 1]
}

/// The [`crate::Incarnation`] of this maker's latest block.
pub fn latest_incarnation(maker: NodeIndex) -> Vec<u8> {
    vec![CHAIN, 2, 0, maker.0]
}

/// A list of those before it, oldest first.
pub fn earlier_incarnations(maker: NodeIndex) -> Vec<u8> {
    vec![CHAIN, 2, 1, maker.0]
}

/// A list of the chain's [`crate::Fork`]s, oldest first.
pub fn forks() -> Vec<u8> {
    vec![CHAIN, 2, 2]
}

/// The rows of the chain's [`crate::Ancestry`].
pub fn ancestry() -> KeyRange {
    KeyRange::new(time_gaps(), vec![CHAIN, 3])
}

/// The same without the lists of earlier incarnations, which may be long.
pub fn recent_ancestry() -> KeyRange {
    KeyRange::new(time_gaps(), earlier_incarnations(NodeIndex(0)))
}

/// The hash of the block whose [`crate::Draw`] is wanted, if any is.
pub fn draw_block() -> Vec<u8> {
    vec![CHAIN, 3]
}

/// The subnet's [`crate::manager::Memory`], unless that is the default.
pub fn memory() -> Vec<u8> {
    vec![CHAIN, 16]
}

/// The subnet's [`crate::manager::Width`], unless that is the default.
pub fn width() -> Vec<u8> {
    vec![CHAIN, 17]
}

/// Rule `restore.suspected`. Present while the chain may have been restored from a backup. It is 1 once that is certain.
pub fn suspected_restore() -> Vec<u8> {
    vec![CHAIN, 18]
}

/// The makers that have vouched and doubted during that suspicion.
pub fn restore_tally() -> Vec<u8> {
    vec![CHAIN, 20]
}

/// The height at which the operator last ended such a suspicion, if ever.
pub fn cleared_restore() -> Vec<u8> {
    vec![CHAIN, 19]
}

/// The height at which the operator last ran `realign` on a chain that did not know of a restore, as after disks' snapshots.
pub fn reported_restore() -> Vec<u8> {
    vec![CHAIN, 40]
}

/// Rule `restore.numbers`. A subnet has been restored if it has any of these rows.
pub fn past_restores() -> [Vec<u8>; 2] {
    [cleared_restore(), reported_restore()]
}

/// A [`crate::manager::Tenant`].
pub fn tenant(tenant: TenantId) -> Vec<u8> {
    [&tenants()[..], &tenant.0.to_be_bytes()].concat()
}

pub fn tenants() -> Vec<u8> {
    vec![TENANTS, 0]
}

/// Present while the tenant takes only a trickle of new keys (rule `calls.guests`). It says how far each node has used its part.
pub fn trickle(tenant: TenantId) -> Vec<u8> {
    [&trickles()[..], &tenant.0.to_be_bytes()].concat()
}

pub fn trickles() -> Vec<u8> {
    vec![TENANTS, 5]
}

/// The rows that a module may have, in order. Each but its last has [`crate::limits::MODULE_BYTES_MAX`] bytes.
pub fn module_rows(tenant: TenantId, hash: &Hash) -> impl Iterator<Item = Vec<u8>> + use<> {
    use crate::limits::{LARGE_MODULE_BYTES_MAX, MODULE_BYTES_MAX};
    let first = module(tenant, hash);
    (0..LARGE_MODULE_BYTES_MAX.div_ceil(MODULE_BYTES_MAX) as u8)
        .map(move |row| if row == 0 { first.clone() } else { [&first[..], &[row]].concat() })
}

/// A module's WebAssembly, or the first of its [`module_rows`].
pub fn module(tenant: TenantId, module: &Hash) -> Vec<u8> {
    [&modules_of(tenant)[..], &module.0].concat()
}

pub fn modules_of(tenant: TenantId) -> Vec<u8> {
    [&[TENANTS, 1][..], &tenant.0.to_be_bytes()].concat()
}

/// The number (a Borsh `u32`) of the tenant's cell with this name.
pub fn cell_name(tenant: TenantId, name: &str) -> Vec<u8> {
    [&[TENANTS, 2][..], &tenant.0.to_be_bytes(), name.as_bytes()].concat()
}

/// A [`crate::manager::Controls`].
pub fn tenant_controls(tenant: TenantId) -> Vec<u8> {
    [&controls_of_tenants()[..], &tenant.0.to_be_bytes()].concat()
}

pub fn controls_of_tenants() -> Vec<u8> {
    vec![TENANTS, 4]
}

/// The tenant's [`crate::PassPolicy`], if it has one.
pub fn pass_policy(tenant: TenantId) -> Vec<u8> {
    [&pass_policies()[..], &tenant.0.to_be_bytes()].concat()
}

pub fn pass_policies() -> Vec<u8> {
    vec![TENANTS, 3]
}

#[inline]
pub(crate) fn in_cell(cell: CellId, part: u8) -> [u8; 8] {
    let ([t0, t1], [n0, n1, n2, n3]) = (cell.tenant.0.to_be_bytes(), cell.number.to_be_bytes());
    [CELLS, t0, t1, n0, n1, n2, n3, part]
}

/// Present from when the cell is created until it is deleted and has drained. The value starts with a [`CellSummary`].
#[inline]
pub fn cell(cell: CellId) -> [u8; 8] {
    in_cell(cell, 0)
}

/// All that concerns the tenant's cells is under this prefix, cell by cell, each one's row first.
pub fn cells_of(tenant: TenantId) -> Vec<u8> {
    [&[CELLS][..], &tenant.0.to_be_bytes()].concat()
}

/// The tenant to which a key under [`cells_of`] belongs.
pub fn parse_cell_tenant(key: &[u8]) -> Option<TenantId> {
    key.strip_prefix(&[CELLS])?.first_chunk().copied().map(u16::from_be_bytes).map(TenantId)
}

/// The number of the cell to which a key under [`cells_of`] belongs.
pub fn parse_cell_number(key: &[u8]) -> Option<u32> {
    let (_tenant, rest) = key.strip_prefix(&[CELLS])?.split_first_chunk::<2>()?;
    rest.first_chunk().copied().map(u32::from_be_bytes)
}

/// The cell's own store is under this prefix.
#[inline]
pub fn cell_store(cell: CellId) -> [u8; 8] {
    in_cell(cell, 1)
}

/// An entry of the cell's own store.
pub fn cell_data(cell: CellId, key: &[u8]) -> Vec<u8> {
    [&cell_store(cell), key].concat()
}

/// All of the cell's nonces are under this prefix.
pub fn cell_nonces(cell: CellId) -> [u8; 8] {
    in_cell(cell, 2)
}

/// Of the keys of all the cell's [`nonce`]s.
pub fn nonces(cell: CellId) -> [u8; 8] {
    in_cell(cell, 2)
}

/// The client's next [`crate::Nonce`] for this cell; absent means 0.
#[inline]
pub fn nonce(cell: CellId, client: &PublicKey) -> [u8; 40] {
    let mut key = [0; 40];
    key[..8].copy_from_slice(&in_cell(cell, 2));
    key[8..].copy_from_slice(&client.0);
    key
}

/// The cell's newest [`LogLine`]s are under this prefix, oldest first.
pub fn cell_logs(cell: CellId) -> Vec<u8> {
    in_cell(cell, 3).into()
}

/// All that concerns the stream to `peer` is under this prefix.
pub fn stream(peer: SubnetId) -> Vec<u8> {
    [&[STREAMS][..], &peer.0.to_be_bytes()].concat()
}

/// How far the streams to and from `peer` have got.
pub fn stream_head(peer: SubnetId) -> Vec<u8> {
    [&stream(peer)[..], &[0]].concat()
}

/// An [`crate::OutcomeChunk`].
pub fn outcome_chunk(height: Height, chunk: u32) -> Vec<u8> {
    [&outcomes()[..], &height.0.to_be_bytes(), &chunk.to_be_bytes()].concat()
}

pub fn outcomes() -> Vec<u8> {
    vec![OUTCOMES]
}

/// The subnet's clock and counters. Clients may rely only on what [`parse_outcomes_from`] reads.
pub fn ledger() -> Vec<u8> {
    vec![PRIVATE, 0]
}

/// From the value under [`ledger`], the height after the last one whose outcomes have been pruned.
pub fn parse_outcomes_from(ledger: &[u8]) -> Option<Height> {
    ledger.get(32..)?.first_chunk().copied().map(u64::from_le_bytes).map(Height)
}

/// The inverse of [`outcome_chunk`].
pub fn parse_outcome_chunk(key: &[u8]) -> Option<(Height, u32)> {
    let (height, chunk) = key.strip_prefix(&[OUTCOMES])?.split_first_chunk()?;
    Some((Height(u64::from_be_bytes(*height)), u32::from_be_bytes(chunk.try_into().ok()?)))
}

/// The public start of a cell's row. What follows it is the replicas' own business.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CellSummary {
    /// How many messages the cell has run, whatever came of them. An `upgrade` handler that succeeded is
    /// counted, as is each turn of a migration, and its `init` is not.
    pub seq: u64,
    pub module: Hash,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogLine {
    pub height: Height,
    pub seq: u64,
    pub text: String,
}
