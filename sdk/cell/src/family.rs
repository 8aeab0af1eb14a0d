//! Cells that are created, found and deleted by name.

use borsh::BorshSerialize;
use tess_macros::data;

use crate::{Call, CellId, Raw, cell, encode};

/// Cells of one module, each with a name. The owner says to which subnets new names go and which cells may create them, with
/// `tess family`.
///
/// Each request is a call like any other, and is answered by the subnet that has the name, or that its hash picks. A name has 1 to 64 bytes.
/// If a request fails, the calling cell's log says why.
#[derive(Clone, Copy, Debug)]
pub struct Family(&'static str);

/// The member that was asked for.
#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Created {
    pub cell: CellId,
    /// Whether this request created it. Otherwise it was there, and no `init` ran.
    pub is_new: bool,
    /// A height of the cell's subnet at which it existed. A client that is told to `see` it will find the cell.
    pub height: u64,
}

impl Family {
    pub const fn new(name: &'static str) -> Self {
        Self(name)
    }

    pub const fn name(self) -> &'static str {
        self.0
    }

    /// Gives the member of that name, after creating it if there is none. Of any number that race, one is told that it is new.
    ///
    /// `args` are for its `init`, and several make a tuple. The refusal is that of `init`, and then nothing is created.
    ///
    /// Like [`Call::new`], it names no types, so it fails once `init` has others than it first had. Where the source of `#[init] fn name` is at hand, use `typed_name::create`, which does.
    pub fn create(self, name: &str, args: &impl BorshSerialize) -> Call<'static, Created, Raw> {
        Call::new(cell::manager(), "create_member", &(self.0, name, encode(args)))
    }

    /// Any of the tenant's cells may ask.
    pub fn find(self, name: &str) -> Call<'static, Option<CellId>> {
        Call::new(cell::manager(), "find_member", &(self.0, name))
    }

    /// Deletes whichever member has the name when the request arrives, and replies whether there was one.
    pub fn delete(self, name: &str) -> Call<'static, bool> {
        Call::new(cell::manager(), "delete_member", &(self.0, name))
    }
}

/// Deletes the running cell, which must be the member of a family.
///
/// Other calls may run before the manager has done so. After that only the answers to this cell's own calls do, this one's among them.
pub fn delete_self() -> Call<'static, ()> {
    Call::new(cell::manager(), "delete_self", &())
}
