//! The running cell and its message.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::data::Reader;
use crate::{Caller, CellId, PublicKey, encode, host};

pub fn id() -> CellId {
    read(&host::header().cell)
}

/// The tenant's manager on this subnet.
pub(crate) fn manager() -> CellId {
    CellId { number: 0, ..id() }
}

/// Who sent this message. In an answer handler that is the cell that was called; in a timer, this cell.
pub fn caller() -> Caller {
    read(&host::header().caller)
}

/// The key that may upgrade this cell.
pub fn owner() -> PublicKey {
    host::header().owner
}

/// The block's time, in microseconds since the Unix epoch. It never goes back.
pub fn time_us() -> u64 {
    host::header().time_us
}

pub fn height() -> u64 {
    host::header().height
}

/// The number of this message among all that this cell has run, from 1.
pub fn seq() -> u64 {
    host::header().seq
}

/// An id that is new each time, but the same if a restore from a backup makes this call or timer run again. It is no secret.
pub fn new_id() -> u128 {
    host::new_id(&[], &[])
}

/// Whether a call to a cell on that subnet could be sent now.
pub fn has_room(subnet: u16) -> bool {
    host::has_room(subnet)
}

pub fn log(text: &str) {
    host::log(text);
}

/// Runs a timer handler once block time reaches `at_us`.
///
/// For every `#[timer] fn name`, `name::at(at_us, &args..)` does this with its types checked.
pub fn set_timer(at_us: u64, handler: &str, args: &impl BorshSerialize) {
    host::set_timer(&encode(&(at_us, handler, encode(args))));
}

#[inline]
fn read<T: BorshDeserialize>(padded: &[u8]) -> T {
    T::deserialize_reader(&mut Reader(padded)).unwrap_or_else(|_| unreachable!("the host writes valid ids"))
}
