//! Rule `migration.copy`. An upgrade that copies maps, and so takes many blocks.

use borsh::{BorshDeserialize, BorshSerialize};
use tess_crypto::Hash;

use crate::keys::{self, TENANTS};
use crate::{CellId, TenantId};

const MIGRATIONS: u8 = 0x23;
const REQUESTS: u8 = 0x24;
const MARKS: u8 = 0x20;

/// Present from when the copying begins until the copy that is not needed has been freed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Migration {
    /// The cell still runs its old module. The rows of its store below `from` have been copied.
    Copying { module: Hash, rows: u64, from: Vec<u8> },
    /// The upgrade has been made, or given up. The maps with these prefixes are not those of the cell's module.
    Freeing { prefixes: Vec<String> },
}

impl Migration {
    pub fn key(cell: CellId) -> Vec<u8> {
        [&Self::prefix(cell.tenant)[..], &cell.number.to_be_bytes()].concat()
    }

    pub fn prefix(tenant: TenantId) -> Vec<u8> {
        [[TENANTS, MIGRATIONS], tenant.0.to_be_bytes()].concat()
    }

    /// The tenant in a [`Migration::key`].
    pub fn tenant_in(key: &[u8]) -> TenantId {
        TenantId(u16::from_be_bytes([key[2], key[3]]))
    }

    /// While it is copying: the upgrade's arguments, and who awaits its answer.
    pub fn request_key(cell: CellId) -> Vec<u8> {
        [&[TENANTS, REQUESTS][..], &cell.tenant.0.to_be_bytes(), &cell.number.to_be_bytes()].concat()
    }

    /// While it is copying: the upgrade's [`Kept`](crate::manager::Kept) modules, if it has any.
    pub fn kept_key(cell: CellId) -> Vec<u8> {
        [&Self::request_key(cell)[..], &[0]].concat()
    }

    /// Under it, with empty values, are the keys that the cell has written since the last turn of copying.
    pub fn marks(cell: CellId) -> [u8; 8] {
        keys::in_cell(cell, MARKS)
    }
}
