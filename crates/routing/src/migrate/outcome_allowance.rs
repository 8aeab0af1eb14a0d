//! Before version 10, large outcomes counted against an allowance of their tenant's. Marks and usages kept that count, as did
//! cells' rows, which are rewritten with their inboxes.
//!
//! Those versions added fields at the ends of rows, so a row may end before any of the fields that are cut out here.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use tess_protocol::keys::KeyRange;
use tess_protocol::{Height, NodeIndex, SubnetId, Time};
use tess_state::State;

use super::tenants;
use crate::accept::gas_estimates::GasEstimate;
use crate::layout::{self, Rows};
use crate::quotas::in_flight::InFlight;

pub(super) fn forget(state: &mut State) {
    shorten_marks(state);
    tenants(state).into_iter().for_each(|tenant| rewrite(state, &layout::usage(tenant), shorten_usage));
}

/// A mark keeps only its height.
fn shorten_marks(state: &mut State) {
    let KeyRange { mut start, end, .. } = KeyRange::under(layout::outcome_marks());
    while let Some(key) = state.next(&start, &end).map(|(key, _)| key.to_vec()) {
        rewrite(state, &key, |row| {
            row.keep::<Height>();
            row.rest = &[];
        });
        start = KeyRange::under(key).end;
    }
}

fn shorten_usage(row: &mut Cutter<'_>) {
    row.keep::<(u32, u32, u64, Option<Time>, u32, u64, u64, InFlight, GasEstimate, u64, u64, Height, Time)>();
    row.keep::<u64>();
    row.cut::<u64>();
    row.keep::<u64>();
    // Only version 6 used this one.
    row.cut::<BTreeMap<SubnetId, [Time; 5]>>();
    (0..3).for_each(|_| row.keep::<Time>());
    row.cut::<BTreeMap<NodeIndex, u64>>();
}

fn rewrite(state: &mut State, key: &[u8], shorten: impl FnOnce(&mut Cutter<'_>)) {
    let Some(Raw(old)) = state.read(key) else { return };
    let mut row = Cutter { kept: Vec::new(), rest: &old };
    shorten(&mut row);
    state.write_long(key, &Raw([&row.kept, row.rest].concat()));
}

/// Goes through a row field by field. What it does not reach is kept.
struct Cutter<'a> {
    kept: Vec<u8>,
    rest: &'a [u8],
}

impl Cutter<'_> {
    fn keep<T: BorshDeserialize>(&mut self) {
        let before = self.rest;
        self.cut::<T>();
        self.kept.extend(&before[..before.len() - self.rest.len()]);
    }

    fn cut<T: BorshDeserialize>(&mut self) {
        if !self.rest.is_empty() {
            T::deserialize(&mut self.rest).expect("an earlier version wrote the field");
        }
    }
}

/// A row's bytes, with no length before them.
struct Raw(Vec<u8>);

impl BorshDeserialize for Raw {
    fn deserialize_reader<R: std::io::Read>(row: &mut R) -> std::io::Result<Self> {
        let mut bytes = Vec::new();
        row.read_to_end(&mut bytes).map(|_| Self(bytes))
    }
}

impl borsh::BorshSerialize for Raw {
    fn serialize<W: std::io::Write>(&self, row: &mut W) -> std::io::Result<()> {
        row.write_all(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::encode;
    use tess_state::VALUE_BYTES_MAX;

    use super::*;
    use crate::Usage;
    use crate::layout::numbered;
    use crate::migrate::short_rows::Padded;

    #[test]
    fn a_usage_row_of_any_earlier_version_keeps_all_but_its_outcomes() {
        let start = (1u32, 0u32, 0u64, None::<Time>, 0u32, 0u64, 3u64, InFlight::default());
        let fields = [
            encode(&(start, GasEstimate::default(), 0u64, 0u64, Height(0), Time(0))),
            encode(&4u64),
            encode(&99u64),
            encode(&5u64),
            encode(&BTreeMap::from([(SubnetId(9), [Time(9); 5])])),
            encode(&Time(6)),
            encode(&Time(0)),
            encode(&Time(7)),
            encode(&BTreeMap::from([(NodeIndex(9), 99u64)])),
            encode(&Time(8)),
        ];
        for count in 1..=fields.len() {
            let mut state = State::in_memory();
            state.put(b"usage", &fields[..count].concat());

            rewrite(&mut state, b"usage", shorten_usage);

            let Padded::<Usage>(new) = state.read(b"usage").unwrap();
            let found = [
                new.waiting,
                new.passless_nonce_bytes,
                new.storage_when_lowered,
                new.trickle_from.0,
                new.renewed_at.0,
                new.stuck_at.0,
            ];
            let written = [(0, 3), (1, 4), (3, 5), (5, 6), (7, 7), (9, 8)];
            assert_eq!(found, written.map(|(field, value)| if field < count { value } else { 0 }), "{count}");
        }
    }

    #[test]
    fn a_mark_that_filled_several_values_keeps_its_height_and_leaves_nothing_else() {
        let (mut state, key) = (State::in_memory(), numbered(layout::outcome_marks(), 5));
        state.write_long(&key, &(Height(7), vec![0u8; 2 * VALUE_BYTES_MAX]));

        shorten_marks(&mut state);

        assert_eq!(state.read(&key), Some(Height(7)));
        state.delete(&key);
        assert_eq!(state.next(&[], &[u8::MAX]), None);
    }
}
