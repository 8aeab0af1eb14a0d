//! Rule `import.once`. A tenant's contents on one subnet, as an export holds them and a manager takes them.
//!
//! Exports are kept in files, so these encodings may only gain variants.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::{Hash, PublicKey};

use crate::catalog::{CellEntry, Family, NameDigest};
use crate::keys::TENANTS;
use crate::{Height, LastIncarnations, NetworkId, Nonce, PassPolicy, TenantId, Time, TimeGaps};

const IMPORTS: u8 = 0x25;
const LINEAGES: u8 = 0x26;

/// With the limit on a call's bytes, this keeps an instalment near one message's gas.
pub const INSTALMENT_PARTS_MAX: usize = 2_048;
/// This keeps a [`Lineage`] within one row. A move adds at most about 12 KiB.
pub const LINEAGE_BYTES_MAX: usize = 512 << 10;

/// Each `number` is a cell's. They come in the order of their [`Phase`]s.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Part {
    Row {
        number: u32,
        key: Vec<u8>,
        value: Vec<u8>,
    },
    /// Rule `types.untyped`. The types that a method first had, or with the number 0 the `init` of the family of that name.
    FormerMethod {
        number: u32,
        method: String,
        types: [u8; 8],
    },
    Cell {
        number: u32,
        entry: CellEntry,
        seq: u64,
        knows_all_methods: bool,
        typed_only: Vec<u8>,
    },
    RetiredNumber(u32),
    NextMemberNumber(u32),
    Family(String, Family),
    Timer {
        number: u32,
        at: Time,
        handler: String,
        args: Vec<u8>,
    },
    /// The last part, with the policy under which the tenant will take calls.
    End(Option<PassPolicy>),
    /// A client's next nonce for the cell. It lets a client that keeps a record of its calls tell whether that record is whole.
    Nonce {
        number: u32,
        client: PublicKey,
        next: Nonce,
    },
    /// Rule `calls.guests`. How many of the cell's nonces are guests'. It follows the cell.
    GuestNonces {
        number: u32,
        count: u32,
    },
    /// Rule `delete.names`. The [`CellEntry::nth`] of the last deleted cell of a name.
    DeletedName(NameDigest, u32),
}

/// Every subnet should finish one before any begins the next, so that an import can be abandoned for as long as possible.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    Contents,
    Cells,
    Opening,
}

/// The networks from which a tenant's cells on one subnet have come, the first one first.
///
/// Calls and passes name the present network. What must outlast a move, such as an outbox's keys, names the origin.
///
/// It is encoded as the departures, and then a list for each of their later fields: `gaps`, `has_nonces` and `incarnations`. Earlier versions wrote
/// fewer lists, so nothing may follow a lineage.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Lineage(pub Vec<Departure>);

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Departure {
    pub network: NetworkId,
    /// That of the export. Whatever ran there later was not carried.
    pub height: Height,
    /// The spans in which the exported chain has no block. A restore uses heights again, so the height does not tell what it has lost.
    #[borsh(skip)]
    pub gaps: TimeGaps,
    /// Whether the export carried the clients' nonces. Before version 16 they began again from 0.
    #[borsh(skip)]
    pub has_nonces: bool,
    /// They tell the same as the gaps, whatever the clocks said. Exports before version 16 had none.
    #[borsh(skip)]
    pub incarnations: LastIncarnations,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BeginImport {
    /// Names the export.
    pub export: Hash,
    pub lineage: Lineage,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Instalment {
    /// Names the export.
    pub export: Hash,
    /// How many of its parts for this subnet come before these.
    pub first: u64,
    pub parts: Vec<Part>,
}

/// How far a tenant's import has got on one subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Import {
    pub export: Hash,
    pub parts: u64,
    pub stage: ImportStage,
}

/// Until it has ended, no client, timer or other tenant reaches a cell. The first two are encoded as the flag that version 13 had here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum ImportStage {
    Loading,
    Ended,
    /// Some of its rows have been freed, so it takes no more parts.
    Abandoning,
    /// It has every part. Subnets end one by one, so the tenant's own cells may call and create here already.
    Loaded,
}

impl Import {
    pub fn key(tenant: TenantId) -> [u8; 4] {
        key(IMPORTS, tenant)
    }

    pub fn has_ended(&self) -> bool {
        self.stage == ImportStage::Ended
    }

    pub fn has_all_parts(&self) -> bool {
        matches!(self.stage, ImportStage::Loaded | ImportStage::Ended)
    }
}

impl Lineage {
    pub fn key(tenant: TenantId) -> [u8; 4] {
        key(LINEAGES, tenant)
    }

    /// The first network that the cells were on.
    pub fn origin(&self, present: NetworkId) -> NetworkId {
        self.0.first().map_or(present, |it| it.network)
    }
}

/// What is stored under [`Lineage::key`].
///
/// A bridge reads this row before it posts any entry of an outbox, and it is the only such row that other clients do not need. So it
/// also shuts out the bridges that would give a cell's entries other idempotency keys, whichever SDK the cell was built with.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LineageRow {
    /// `None` if no import has recorded one.
    pub lineage: Option<Lineage>,
    /// Whether the tenant has had a cell here with a [`CellEntry::nth`]. No program from before version 18 can then decode the row.
    pub has_counted_cells: bool,
}

/// As a count of departures, it is more than any row can hold.
const HAS_COUNTED_CELLS: [u8; 4] = [0xff; 4];

impl BorshSerialize for LineageRow {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        match &self.lineage {
            Some(lineage) if !self.has_counted_cells => lineage.serialize(writer),
            lineage => (HAS_COUNTED_CELLS, lineage).serialize(writer),
        }
    }
}

impl BorshDeserialize for LineageRow {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let first = <[u8; 4]>::deserialize_reader(reader)?;
        let has_counted_cells = first == HAS_COUNTED_CELLS;
        let lineage = match has_counted_cells {
            true => Option::deserialize_reader(reader)?,
            false => Some(Lineage::deserialize_reader(&mut io::Read::chain(&first[..], reader))?),
        };
        Ok(Self { lineage, has_counted_cells })
    }
}

impl BorshSerialize for Lineage {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        self.0.serialize(writer)?;
        if self.0.is_empty() {
            return Ok(());
        }
        Vec::from_iter(self.0.iter().map(|it| &it.gaps)).serialize(writer)?;
        Vec::from_iter(self.0.iter().map(|it| it.has_nonces)).serialize(writer)?;
        Vec::from_iter(self.0.iter().map(|it| &it.incarnations)).serialize(writer)
    }
}

impl BorshDeserialize for Lineage {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (mut departures, mut rest) = (Vec::<Departure>::deserialize_reader(reader)?, Vec::new());
        reader.read_to_end(&mut rest)?;
        let rest = &mut &rest[..];
        departures.iter_mut().zip(list_if_any(rest)?).for_each(|(it, gaps)| it.gaps = gaps);
        departures.iter_mut().zip(list_if_any(rest)?).for_each(|(it, has_nonces)| it.has_nonces = has_nonces);
        departures.iter_mut().zip(list_if_any(rest)?).for_each(|(it, last)| it.incarnations = last);
        if rest.is_empty() { Ok(Self(departures)) } else { Err(io::ErrorKind::InvalidData.into()) }
    }
}

fn list_if_any<T: BorshDeserialize>(bytes: &mut &[u8]) -> io::Result<Vec<T>> {
    if bytes.is_empty() { Ok(Vec::new()) } else { Vec::deserialize(bytes) }
}

fn key(table: u8, tenant: TenantId) -> [u8; 4] {
    let [high, low] = tenant.0.to_be_bytes();
    [TENANTS, table, high, low]
}

impl Part {
    pub fn phase(&self) -> Phase {
        match self {
            Self::Row { .. } | Self::FormerMethod { .. } | Self::Nonce { .. } => Phase::Contents,
            Self::Cell { .. }
            | Self::GuestNonces { .. }
            | Self::RetiredNumber(_)
            | Self::DeletedName(..)
            | Self::NextMemberNumber(_)
            | Self::Family(..) => Phase::Cells,
            Self::Timer { .. } | Self::End(_) => Phase::Opening,
        }
    }
}
