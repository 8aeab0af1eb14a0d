//! The catalog: what each subnet records of a tenant's cells, modules and families, apart from their contents.
//!
//! Its rows are small and lie together, so a client lists thousands of cells with one page.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tess_crypto::Hash;

use crate::keys::TENANTS;
use crate::{CellId, Height, SubnetId, TenantId};

/// A manager numbers the members of families upwards from here. Owners choose the numbers of their other cells.
pub const FIRST_MEMBER_NUMBER: u32 = 1 << 31;
pub const CREATORS_MAX: usize = 64;
pub const FAMILY_SUBNETS_MAX: usize = 256;

const CELLS: u8 = 0x10;
const MODULES: u8 = 0x11;
const FAMILIES: u8 = 0x12;
const MEMBERS: u8 = 0x13;
const RETIRED_NUMBERS: u8 = 0x14;
const NEXT_MEMBER_NUMBER: u8 = 0x15;
const DELETIONS: u8 = 0x16;

/// A cell that has not been deleted.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CellEntry {
    pub module: Hash,
    pub name: CellName,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum CellName {
    None,
    /// One that the owner gave.
    Plain(String),
    Member(Member),
}

/// A name within a family.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub family: String,
    pub name: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ModuleEntry {
    pub bytes: u32,
    /// How many cells run it, and how many families make cells of it here. A deleted cell counts until it has stopped running.
    pub users: u32,
}

/// The owner's permission for some cells to create and delete others by name. Every subnet has its own copy.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Family {
    /// Where its members live. The list never changes, or a name would come to stand for a second cell.
    pub subnets: Vec<SubnetId>,
    /// Of the members that are created from now on.
    pub module: Hash,
    pub creators: Vec<CellId>,
}

/// The reply to a request for a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Created {
    pub cell: CellId,
    /// Whether this request created it. Otherwise it was there, and no `init` ran.
    pub is_new: bool,
    /// A height of the cell's subnet at which it existed.
    pub height: Height,
}

fn table(table: u8, tenant: TenantId) -> Vec<u8> {
    [&[TENANTS, table][..], &tenant.0.to_be_bytes()].concat()
}

fn of_cell(tag: u8, cell: CellId) -> Vec<u8> {
    [&table(tag, cell.tenant)[..], &cell.number.to_be_bytes()].concat()
}

/// The number that ends the key of a [`CellEntry`], a [`retired_number`] or a [`deletion`].
pub fn number_in(key: &[u8]) -> u32 {
    key.last_chunk().copied().map_or(0, u32::from_be_bytes)
}

/// Present if the owner chose this number for a cell that has been deleted. The value is empty.
pub fn retired_number(cell: CellId) -> Vec<u8> {
    of_cell(RETIRED_NUMBERS, cell)
}

/// The number of the tenant's next member on this subnet, a `u32`. Absent means [`FIRST_MEMBER_NUMBER`].
pub fn next_member_number(tenant: TenantId) -> Vec<u8> {
    table(NEXT_MEMBER_NUMBER, tenant)
}

/// Present while the rows of a deleted cell are being freed. The value is the replicas' own business.
pub fn deletion(cell: CellId) -> Vec<u8> {
    of_cell(DELETIONS, cell)
}

pub fn deletions() -> Vec<u8> {
    vec![TENANTS, DELETIONS]
}

impl CellEntry {
    pub fn key(cell: CellId) -> Vec<u8> {
        of_cell(CELLS, cell)
    }

    pub fn prefix(tenant: TenantId) -> Vec<u8> {
        table(CELLS, tenant)
    }
}

impl CellName {
    /// The key under which the cell's number is kept, as a `u32`.
    pub fn key(&self, tenant: TenantId) -> Option<Vec<u8>> {
        match self {
            Self::None => None,
            Self::Plain(name) => Some(crate::keys::cell_name(tenant, name)),
            Self::Member(member) => Some(member.key(tenant)),
        }
    }

    /// As people write it.
    pub fn text(&self) -> Option<String> {
        match self {
            Self::None => None,
            Self::Plain(name) => Some(name.clone()),
            Self::Member(Member { family, name }) => Some(format!("{family}/{name}")),
        }
    }
}

impl Member {
    pub fn key(&self, tenant: TenantId) -> Vec<u8> {
        [&Self::prefix(tenant, &self.family), self.name.as_bytes()].concat()
    }

    /// No family's name has a `/`.
    pub fn prefix(tenant: TenantId, family: &str) -> Vec<u8> {
        [&table(MEMBERS, tenant), family.as_bytes(), b"/"].concat()
    }
}

impl ModuleEntry {
    pub fn key(tenant: TenantId, module: &Hash) -> Vec<u8> {
        [&Self::prefix(tenant)[..], &module.0].concat()
    }

    pub fn prefix(tenant: TenantId) -> Vec<u8> {
        table(MODULES, tenant)
    }
}

impl Family {
    pub fn key(tenant: TenantId, name: &str) -> Vec<u8> {
        [&table(FAMILIES, tenant), name.as_bytes()].concat()
    }

    /// The subnet on which the member of that name lives. A manager stores no family without subnets.
    pub fn home_of(&self, name: &str) -> SubnetId {
        let [a, b, c, d, ..] = Hash::of(name.as_bytes()).0;
        self.subnets[u32::from_le_bytes([a, b, c, d]) as usize % self.subnets.len()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The TypeScript client's tests have the same figures.
    #[test]
    fn a_names_home_never_changes() {
        let subnets = [3, 5, 7, 11, 13, 17, 19].map(SubnetId).into();
        let family = Family { subnets, module: Hash::default(), creators: Vec::new() };
        assert_eq!(["clock", "vase", "été", "0"].map(|name| family.home_of(name).0), [7, 13, 5, 13]);
    }
}
