//! Versions 4 to 9 added fields at the ends of rows, and left the rows that were already there as they were. Version 14 added one to
//! the place of a call that waits.

use std::io::{self, Read};

use borsh::BorshDeserialize;
use tess_protocol::keys;
use tess_state::State;

use super::tenants;
use crate::Usage;
use crate::layout::{self, Rows, number_of};
use crate::queues::waiting::Place;
use crate::router::SubnetCounters;

/// A row that may lack its last fields. The default of each of those is encoded as zeros.
pub(super) struct Padded<T>(pub(super) T);

impl<T: BorshDeserialize> BorshDeserialize for Padded<T> {
    fn deserialize_reader<R: Read>(row: &mut R) -> io::Result<Self> {
        T::deserialize_reader(&mut row.chain(io::repeat(0))).map(Self)
    }
}

pub(super) fn pad(state: &mut State) {
    if let Some(Padded::<SubnetCounters>(counters)) = state.read(&keys::ledger()) {
        state.write_long(&keys::ledger(), &counters);
    }
    for key in tenants(state).into_iter().map(layout::usage) {
        if let Some(Padded::<Usage>(usage)) = state.read(&key) {
            state.write(&key, &usage);
        }
    }
    pad_places(state);
}

pub(super) fn pad_places(state: &mut State) {
    let mut places = Vec::new();
    state
        .read_all(layout::waiting_places(), |key, Padded::<Place>(place)| places.push((key.to_vec(), place)));
    for (key, mut place) in places {
        // In version 7 a paced call's number was its only rank.
        if place.is_paced() {
            place.paced.1 = place.paced.1.max(number_of(&key));
        }
        state.write(&key, &place);
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::{Caller, CellId, Height, SubnetId, TenantId, Time};

    use super::*;
    use crate::Need;
    use crate::layout::numbered;

    #[test]
    fn the_counters_of_version_3_and_a_paced_call_of_version_7_get_their_later_fields() {
        let (mut state, key) = (State::in_memory(), numbered(layout::waiting_places(), 77));
        state.write(&keys::ledger(), &(Time(1), Time(2), 3u64, 4u64, Height(5)));
        let cell = CellId { subnet: SubnetId(0), tenant: TenantId(1), number: 1 };
        let need = Need { subnet: SubnetId(1), calls: 1, origin: Some(TenantId(2)) };
        state.write(&key, &(cell, Caller::Cell(cell), Some(need), Time(6), false, false));

        pad(&mut state);

        let counters: SubnetCounters = state.read(&keys::ledger()).unwrap();
        assert_eq!((counters.tickets, counters.outcomes_from, counters.paces.len()), (4, Height(5), 0));
        assert_eq!(state.read::<Place>(&key).unwrap().paced, (false, 77));
    }

    #[test]
    fn a_paced_call_of_version_13_keeps_its_rank() {
        let (mut state, key) = (State::in_memory(), numbered(layout::waiting_places(), 77));
        let cell = CellId::manager(SubnetId(0), TenantId(1));
        let need = Some(Need { subnet: SubnetId(3), calls: 1, origin: Some(TenantId(4)) });
        state.write(&key, &(cell, Caller::Cell(cell), need, Time(6), [false; 2], (true, 90u64)));

        pad_places(&mut state);

        assert_eq!(state.read::<Place>(&key).unwrap().paced, (true, 90));
    }
}
