//! Who is who.

use tess_macros::data;

/// A client's Ed25519 key.
pub type PublicKey = [u8; 32];

/// A cell's address. Tenants choose their cells' numbers, so one cell can work out another's.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CellId {
    pub subnet: u16,
    pub tenant: u16,
    pub number: u32,
}

/// Where a message came from. The platform has verified it.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Caller {
    Client(PublicKey),
    Cell(CellId),
}

impl Caller {
    pub fn client(self) -> Option<PublicKey> {
        match self {
            Self::Client(key) => Some(key),
            Self::Cell(_) => None,
        }
    }

    pub fn cell(self) -> Option<CellId> {
        match self {
            Self::Client(_) => None,
            Self::Cell(cell) => Some(cell),
        }
    }
}
