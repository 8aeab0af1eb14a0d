//! Rule `import.once`. A tenant's contents on one subnet, as an export holds them and a manager takes them.
//!
//! Exports are kept in files, so these encodings may only gain variants.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;

use crate::catalog::{CellEntry, Family};
use crate::keys::TENANTS;
use crate::{PassPolicy, TenantId, Time};

const IMPORTS: u8 = 0x25;

/// With the limit on a call's bytes, this keeps an instalment near one message's gas.
pub const INSTALMENT_PARTS_MAX: usize = 2_048;

/// Each `number` is a cell's. They come in the order of their [`Phase`]s.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Part {
    Row {
        number: u32,
        key: Vec<u8>,
        value: Vec<u8>,
    },
    /// Rule `types.untyped`. The types that a method first had.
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
    /// Opens the tenant to its callers, under this policy.
    End(Option<PassPolicy>),
}

/// Every subnet should finish one before any begins the next, so that no cell runs until all that it may call are there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub enum Phase {
    Contents,
    Cells,
    Opening,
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
    pub has_ended: bool,
}

impl Import {
    pub fn key(tenant: TenantId) -> [u8; 4] {
        let [high, low] = tenant.0.to_be_bytes();
        [TENANTS, IMPORTS, high, low]
    }
}

impl Part {
    pub fn phase(&self) -> Phase {
        match self {
            Self::Row { .. } | Self::FormerMethod { .. } => Phase::Contents,
            Self::Cell { .. } | Self::RetiredNumber(_) | Self::NextMemberNumber(_) | Self::Family(..) => {
                Phase::Cells
            }
            Self::Timer { .. } | Self::End(_) => Phase::Opening,
        }
    }
}
