//! The catalog: what each subnet records of a tenant's cells, modules and families, apart from their contents.
//!
//! Its rows are small and lie together, so a client lists thousands of cells with one page.

use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tess_crypto::Hash;

use crate::keys::TENANTS;
use crate::{CellId, Height, SubnetId, TenantId, encode};

/// The members of families have numbers from here on. Owners choose the numbers of their other cells.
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
const DELETED_NAMES: u8 = 0x17;

/// The bit of a name's tag which says that [`CellEntry::nth`] follows the name.
const HAS_NTH: u8 = 0x80;

/// A cell that has not been deleted.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct CellEntry {
    pub module: Hash,
    pub name: CellName,
    /// Rule `delete.names`. Which of the cells that have had its name on this subnet it is, from 1. The name and this count
    /// identify a cell that is created again after a restore, when its number may not.
    ///
    /// It is 0 if the cell has no name, or was created before version 17. Only its number identifies such a cell.
    pub nth: u32,
}

/// Stands for a [`CellName`] that may have been deleted, so that the text need not be kept.
pub type NameDigest = [u8; 16];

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

/// Present if the cell has been deleted, unless its number is below [`next_member_number`]'s. The value is empty.
pub fn retired_number(cell: CellId) -> Vec<u8> {
    of_cell(RETIRED_NUMBERS, cell)
}

/// The [`CellEntry::nth`] of the last cell of that name that has been deleted, unless that was 0.
pub fn deleted_name(tenant: TenantId, name: &NameDigest) -> Vec<u8> {
    [&deleted_names(tenant)[..], name].concat()
}

pub fn deleted_names(tenant: TenantId) -> Vec<u8> {
    table(DELETED_NAMES, tenant)
}

/// Where the counter has stopped that numbered members before version 17, a `u32`. Absent means [`FIRST_MEMBER_NUMBER`].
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

impl BorshSerialize for CellEntry {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let mut name = encode(&self.name);
        if self.nth > 0 {
            name[0] |= HAS_NTH;
            name.extend(self.nth.to_le_bytes());
        }
        writer.write_all(&self.module.0)?;
        writer.write_all(&name)
    }
}

impl BorshDeserialize for CellEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (module, tag) = <(Hash, u8)>::deserialize_reader(reader)?;
        let name = CellName::deserialize_reader(&mut [tag & !HAS_NTH].chain(&mut *reader))?;
        let nth =
            if tag & HAS_NTH == 0 { 0 } else { std::num::NonZeroU32::deserialize_reader(reader)?.get() };
        Ok(Self { module, name, nth })
    }
}

impl CellName {
    /// It goes into idempotency keys, so it must never change.
    pub fn digest(&self) -> NameDigest {
        *Hash::of(&encode(&(b"tess/name", self))).0.first_chunk().expect("it has 32 bytes")
    }

    /// Rule `delete.numbers`. The numbers that the `nth` member of this name tries in turn, until one is free.
    pub fn member_numbers(&self, nth: u32) -> impl Iterator<Item = u32> + use<> {
        let name = self.digest();
        (0..u32::MAX).map(move |attempt| {
            let [a, b, c, d, ..] = Hash::of(&encode(&(name, nth, attempt))).0;
            u32::from_le_bytes([a, b, c, d]) | FIRST_MEMBER_NUMBER
        })
    }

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

    /// A member that another release creates again after a restore must get the same number and the same keys.
    #[test]
    fn a_names_digest_and_numbers_never_change() {
        let name = CellName::Member(Member { family: "lot".into(), name: "clock".into() });
        assert_eq!(u128::from_be_bytes(name.digest()), 127711562180960652204055776471068368226);
        assert_eq!(Vec::from_iter(name.member_numbers(1).take(2)), [2613484988, 3437750101]);
    }

    #[test]
    fn an_entry_without_a_count_has_the_bytes_of_version_16() {
        let (module, name) = (Hash::of(b"module"), CellName::Plain("shop".into()));
        let entries = [0, 7].map(|nth| CellEntry { module, name: name.clone(), nth });

        assert_eq!(encode(&entries[0]), encode(&(module, name)));
        assert_eq!(crate::decode(&encode(&entries)), Ok(entries));
    }

    /// The TypeScript client's tests have the same figures.
    #[test]
    fn a_names_home_never_changes() {
        let subnets = [3, 5, 7, 11, 13, 17, 19].map(SubnetId).into();
        let family = Family { subnets, module: Hash::default(), creators: Vec::new() };
        assert_eq!(["clock", "vase", "été", "0"].map(|name| family.home_of(name).0), [7, 13, 5, 13]);
    }
}
