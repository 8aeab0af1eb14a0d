//! How many calls may be under way, so that a stalled subnet or a paused cell holds up only its own.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use tess_protocol::{CellId, SubnetId};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::calls::Purpose;

/// For one cell and [`Purpose`].
pub(super) const CALLS_MAX: usize = 4096;
/// For one subnet and purpose. A cell gets no more than it leaves free, so each that fills up leaves half for the others.
const SUBNET_CALLS_MAX: usize = 2 * CALLS_MAX;

type Counts = Rc<RefCell<HashMap<(CellId, Purpose), usize>>>;

#[derive(Default)]
pub(super) struct Rooms {
    free: RefCell<HashMap<(SubnetId, Purpose), Arc<Semaphore>>>,
    taken: Counts,
    is_closed: Cell<bool>,
}

/// The room for one call.
pub(super) struct Room {
    of: (CellId, Purpose),
    taken: Counts,
    _permit: OwnedSemaphorePermit,
}

impl Rooms {
    pub(super) fn take(&self, cell: CellId, purpose: Purpose) -> Option<Room> {
        let (mut free, of) = (self.free.borrow_mut(), (cell, purpose));
        let free =
            free.entry((cell.subnet, purpose)).or_insert_with(|| Semaphore::new(SUBNET_CALLS_MAX).into());
        if self.is_closed.get() || self.taken.borrow().get(&of) >= Some(&free.available_permits()) {
            return None;
        }
        let _permit = free.clone().try_acquire_owned().ok()?;
        *self.taken.borrow_mut().entry(of).or_default() += 1;
        Some(Room { of, taken: self.taken.clone(), _permit })
    }

    /// Returns once all room is free. None is given meanwhile, or afterwards.
    pub(super) async fn close(&self) {
        self.is_closed.set(true);
        for free in self.free.take().into_values() {
            _ = free.acquire_many(SUBNET_CALLS_MAX as u32).await;
        }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        let mut taken = self.taken.borrow_mut();
        match taken.get_mut(&self.of) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = taken.remove(&self.of),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::iter;

    use super::*;

    /// Bug 4088.
    #[test]
    fn cells_that_fill_up_leave_room_for_the_others_of_their_subnet() {
        let rooms = Rooms::default();
        let fill = |cell: &str| {
            Vec::from_iter(iter::from_fn(|| rooms.take(cell.parse().unwrap(), Purpose::Request)))
        };

        let full = ["0.1.1", "0.1.2", "0.1.3", "1.1.1"].map(fill);

        assert_eq!(full.each_ref().map(Vec::len), [4096, 2048, 1024, 4096]);
        drop(full);
        assert_eq!((rooms.taken.take().len(), fill("0.1.3").len()), (0, 4096));
    }
}
