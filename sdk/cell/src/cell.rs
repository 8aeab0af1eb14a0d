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
#[inline]
pub fn caller() -> Caller {
    match &host::header().caller {
        [0, key @ ..] => Caller::Client(*key),
        [_, cell @ ..] => Caller::Cell(read(cell)),
    }
}

/// The key that may upgrade this cell. A query cannot ask.
pub fn owner() -> PublicKey {
    host::forbid_in_a_query("ask for the owner");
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

/// An id that is new for each call of a client, but the same if a restore from a backup makes that call run again. It is no secret.
///
/// `purpose` is who pays and how much, since a second run may find another payer. Leave out counters and the time, which it would
/// find changed.
///
/// # Panics
/// Wherever another call or timer could do the same work after a restore: in a timer, a sent call, `init` or an upgrade, and once the
/// call has walked a map, drawn randomness or taken an outbox's entry. Only one handler of a call may make ids, so pass them on.
pub fn new_id(purpose: &impl borsh::BorshSerialize) -> u128 {
    host::new_id(&crate::encode(purpose))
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
