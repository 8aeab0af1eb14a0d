//! The catalog: what each subnet records of a tenant's cells, modules and families, apart from their contents.
//!
//! Its rows are small and lie together, so a client lists thousands of cells with one page.

use std::collections::BTreeSet;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tess_crypto::Hash;

use crate::keys::TENANTS;
use crate::{CellId, Height, SubnetId, TenantId, encode};

/// The numbers that come from names begin here. Members of families have those, and so do new cells on a restored subnet.
pub const FIRST_MEMBER_NUMBER: u32 = 1 << 31;
/// How many numbers a name has. While a tenant has used under half of all, one of them is free but for a chance of 2^-64.
const NUMBERS_OF_A_NAME: u32 = 64;
pub const CREATORS_MAX: usize = 64;
pub const FAMILY_SUBNETS_MAX: usize = 256;
/// How many lists of subnets a family may have in its life. A request takes a step of its chain's 16 for each.
pub const FAMILY_LISTS_MAX: usize = 8;

const CELLS: u8 = 0x10;
const MODULES: u8 = 0x11;
const FAMILIES: u8 = 0x12;
const MEMBERS: u8 = 0x13;
const RETIRED_NUMBERS: u8 = 0x14;
const NEXT_MEMBER_NUMBER: u8 = 0x15;
const DELETIONS: u8 = 0x16;
const DELETED_NAMES: u8 = 0x17;
const CREATION_TIMES: u8 = 0x18;

/// The bit of a name's tag which says that [`CellEntry::nth`] follows the name.
const HAS_NTH: u8 = 0x80;
/// The same for [`CellEntry::first_home`], which comes last.
const HAS_FIRST_HOME: u8 = 0x40;
/// The bit of the count of a family's subnets which says that [`Family::earlier`] follows its creators.
const HAS_EARLIER: u32 = 1 << 31;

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
    /// A member's home by its family's first list, if it lives elsewhere. A restore can change where it is created, but not this.
    pub first_home: Option<SubnetId>,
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Family {
    /// Where new names go.
    pub subnets: Vec<SubnetId>,
    /// Of the members that are created from now on.
    pub module: Hash,
    pub creators: Vec<CellId>,
    /// Its former lists of subnets, oldest first. None is ever changed or dropped, or a name could come to stand for a second cell.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub earlier: Vec<Vec<SubnetId>>,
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

/// Rule `orders.same-cell`. The block time at which the cell was created. It is 0 if an order did that.
///
/// It is absent if the cell has been imported, or is from before version 18. A bridge then cannot vouch for its past.
pub fn creation_time(cell: CellId) -> Vec<u8> {
    of_cell(CREATION_TIMES, cell)
}

/// The highest [`CellEntry::nth`] of a deleted cell of that name, unless that was 0 and the cell no member.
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
        if let Some(home) = self.first_home {
            name[0] |= HAS_FIRST_HOME;
            name.extend(home.0.to_le_bytes());
        }
        writer.write_all(&self.module.0)?;
        writer.write_all(&name)
    }
}

impl BorshDeserialize for CellEntry {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (module, tag) = <(Hash, u8)>::deserialize_reader(reader)?;
        let name =
            CellName::deserialize_reader(&mut [tag & !(HAS_NTH | HAS_FIRST_HOME)].chain(&mut *reader))?;
        let nth =
            if tag & HAS_NTH == 0 { 0 } else { std::num::NonZeroU32::deserialize_reader(reader)?.get() };
        let first_home =
            (tag & HAS_FIRST_HOME != 0).then(|| SubnetId::deserialize_reader(reader)).transpose()?;
        Ok(Self { module, name, nth, first_home })
    }
}

impl CellName {
    /// It goes into idempotency keys, so it must never change.
    pub fn digest(&self) -> NameDigest {
        *Hash::of(&encode(&(b"tess/name", self))).0.first_chunk().expect("it has 32 bytes")
    }

    /// Rule `delete.numbers`. The numbers that the `nth` cell of this name tries in turn, until one is free.
    pub fn numbers(&self, nth: u32) -> impl Iterator<Item = u32> + use<> {
        let name = self.digest();
        (0..NUMBERS_OF_A_NAME).map(move |attempt| {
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

    /// The prefix of every tenant's families.
    pub fn all() -> Vec<u8> {
        vec![TENANTS, FAMILIES]
    }

    /// The inverse of [`Self::key`].
    pub fn parse_key(key: &[u8]) -> Option<(TenantId, &str)> {
        let (tenant, name) = key.strip_prefix(&[TENANTS, FAMILIES])?.split_first_chunk()?;
        Some((TenantId(u16::from_be_bytes(*tenant)), str::from_utf8(name).ok()?))
    }

    /// Oldest first.
    pub fn lists(&self) -> impl Iterator<Item = &Vec<SubnetId>> {
        self.earlier.iter().chain([&self.subnets])
    }

    /// Rule `family.one-home`. The subnet that each list picks for the name. A manager stores no empty list.
    pub fn homes_of(&self, name: &str) -> impl Iterator<Item = SubnetId> {
        let [a, b, c, d, ..] = Hash::of(name.as_bytes()).0;
        let hash = u32::from_le_bytes([a, b, c, d]) as usize;
        self.lists().map(move |list| list[hash % list.len()])
    }

    /// Whether any of its lists has the subnet, which may then create members.
    pub fn lives_on(&self, subnet: SubnetId) -> bool {
        self.lists().any(|list| list.contains(&subnet))
    }

    /// Whether it has all of the other's lists, and perhaps later ones.
    pub fn continues(&self, other: &Self) -> bool {
        self.lists().take(other.earlier.len() + 1).eq(other.lists())
    }

    /// Why one with earlier lists cannot be deleted. A new family of its name would give its members' payments the same keys again.
    pub fn why_kept(name: &str) -> String {
        format!(
            "family {name:?} has had several lists of subnets, so it cannot be deleted. Set it with no creators instead"
        )
    }

    /// Sends new names to these subnets, unless they go there already.
    pub fn place_on(&mut self, subnets: Vec<SubnetId>) {
        if BTreeSet::from_iter(&subnets) != BTreeSet::from_iter(&self.subnets) {
            let former = std::mem::replace(&mut self.subnets, subnets);
            self.earlier.extend(Some(former).filter(|it| !it.is_empty()));
        }
    }
}

impl BorshSerialize for Family {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { subnets, module, creators, earlier } = self;
        let count = subnets.len() as u32 | if earlier.is_empty() { 0 } else { HAS_EARLIER };
        writer.write_all(&count.to_le_bytes())?;
        writer.write_all(&encode(&(subnets, module, creators))[size_of::<u32>()..])?;
        if earlier.is_empty() { Ok(()) } else { writer.write_all(&encode(earlier)) }
    }
}

impl BorshDeserialize for Family {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let count = u32::deserialize_reader(reader)?;
        let plain_count = (count & !HAS_EARLIER).to_le_bytes();
        let (subnets, module, creators) =
            BorshDeserialize::deserialize_reader(&mut plain_count.chain(&mut *reader))?;
        let earlier = if count & HAS_EARLIER == 0 { Vec::new() } else { Vec::deserialize_reader(reader)? };
        // Each family has one encoding.
        if count & HAS_EARLIER != 0 && earlier.is_empty() {
            return Err(io::ErrorKind::InvalidData.into());
        }
        Ok(Self { subnets, module, creators, earlier })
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
        assert_eq!(Vec::from_iter(name.numbers(1).take(2)), [2613484988, 3437750101]);
    }

    #[test]
    fn an_entry_without_a_count_has_the_bytes_of_version_16() {
        let (module, name) = (Hash::of(b"module"), CellName::Plain("shop".into()));
        let entries = [(0, None), (7, None), (7, Some(SubnetId(3)))].map(|(nth, first_home)| CellEntry {
            module,
            name: name.clone(),
            nth,
            first_home,
        });

        assert_eq!(encode(&entries[0]), encode(&(module, name)));
        assert_eq!(crate::decode(&encode(&entries)), Ok(entries));
    }

    /// The TypeScript client's tests have the same figures.
    #[test]
    fn a_names_home_never_changes() {
        let subnets = [3, 5, 7, 11, 13, 17, 19].map(SubnetId).into();
        let family = Family { subnets, ..Family::default() };
        let homes = ["clock", "vase", "été", "0"].into_iter().flat_map(|name| family.homes_of(name));
        assert!(homes.eq([7, 13, 5, 13].map(SubnetId)));
    }

    #[test]
    fn a_family_with_one_list_has_the_bytes_of_version_16() {
        let first = Family { subnets: vec![SubnetId(4)], module: Hash::of(b"module"), ..Family::default() };
        let mut placed = first.clone();
        placed.place_on(vec![SubnetId(5), SubnetId(6)]);

        assert_eq!(encode(&first), encode(&(&first.subnets, first.module, &first.creators)));
        assert!(placed.continues(&first) && !first.continues(&placed));
        let none = [&encode(&(HAS_EARLIER | 1, SubnetId(4), first.module))[..], &[0; 8]].concat();
        assert!(crate::decode::<Family>(&none).is_err());
        let families = [placed, first];
        assert_eq!(crate::decode(&encode(&families)), Ok(families));
    }
}
