//! Before version 10 an inbox was one queue. Other tenants had a few places in it, with further queues behind those, and the
//! cell's own messages could overtake theirs. Every cell's row changes with that.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use tess_protocol::keys::{self, CellSummary, KeyRange, PRIVATE};
use tess_protocol::{CellId, SubnetId, TenantId, Time};
use tess_state::State;

use super::short_rows::Padded;
use super::tenants;
use crate::accept::gas_estimates::{CellEstimates, GasEstimate};
use crate::layout::{self, Rows};
use crate::queues::arrivals::Arrivals;
use crate::quotas::in_flight::InFlight;
use crate::{CellRow, Usage};

/// Under the cell's tenant and number are the sending tenant, and then the number of the message.
const VISITOR_QUEUES: [u8; 2] = [PRIVATE, 17];
const LAST_OVERTAKEN: [u8; 2] = [PRIVATE, 18];

/// As version 9 wrote it. Earlier ones end after `in_flight`, or any later field.
#[derive(BorshDeserialize)]
struct OldRow {
    summary: CellSummary,
    logged: u64,
    _front_and_back: [u64; 2],
    message_gas: GasEstimate,
    in_flight: InFlight,
    _has_large_outcome_until: Time,
    _movements: BTreeMap<SubnetId, (Time, u32)>,
    _visitors: BTreeMap<TenantId, [u64; 3]>,
    in_flight_for_others: InFlight,
    _waiting_for_others: u32,
    own_message_gas: Option<GasEstimate>,
    _taken: u32,
    _overtaking: Option<(i64, u64)>,
}

pub(super) fn rebuild(state: &mut State, here: SubnetId) {
    let overtaken = KeyRange::under(LAST_OVERTAKEN.into());
    state.delete_range(&overtaken.start, &overtaken.end);
    for tenant in tenants(state) {
        let (KeyRange { mut start, end, .. }, mut waiting) = (KeyRange::under(keys::cells_of(tenant)), 0);
        while let Some(number) = state.next(&start, &end).and_then(|(key, _)| keys::parse_cell_number(key)) {
            waiting += rebuild_cell(state, CellId { subnet: here, tenant, number });
            start = KeyRange::under([&keys::cells_of(tenant)[..], &number.to_be_bytes()].concat()).end;
        }
        if let Some(usage) = state.read(&layout::usage(tenant)) {
            state.write(&layout::usage(tenant), &Usage { waiting, ..usage });
        }
    }
}

/// Returns how many of its messages count as its tenant's load.
fn rebuild_cell(state: &mut State, cell: CellId) -> u64 {
    let Some(Padded::<OldRow>(old)) = state.read(&keys::cell(cell)) else { return 0 };
    let mut row = CellRow {
        logged: old.logged,
        in_flight: old.in_flight,
        in_flight_for_others: old.in_flight_for_others,
        gas: CellEstimates::new(old.own_message_gas.unwrap_or(old.message_gas), old.message_gas),
        ..CellRow::new(old.summary)
    };
    // Overtaken messages kept their numbers, so each sender's are in order here.
    let (inbox, mut pool) = (layout::inbox(cell), Arrivals::default());
    for queues in
        [[&inbox[..], &[0]].concat(), [&VISITOR_QUEUES[..], &inbox[VISITOR_QUEUES.len()..]].concat()]
    {
        while let Some((key, message)) = state.first(queues.clone()) {
            state.delete(&key);
            row.inbox.push(state, &mut pool, message);
            row.inbox.store(state, &mut pool, cell, |_| unreachable!("no call on trial was stored"));
        }
    }
    state.write_long(&keys::cell(cell), &row);
    row.inbox.load()
}

#[cfg(test)]
mod tests {
    use tess_crypto::{Hash, SecretKey};
    use tess_protocol::manager::{Quotas, Tenant};
    use tess_protocol::{Block, Height, encode};

    use super::*;
    use crate::layout::numbered;
    use crate::message::Step;
    use crate::{BlockContext, Body, Message, ReturnStack, Router};

    const HERE: SubnetId = SubnetId(0);
    const FRONT: CellId = CellId { subnet: HERE, tenant: TenantId(1), number: 1 };
    const BACK: CellId = CellId { number: 2, ..FRONT };
    const RIVAL: CellId = CellId { tenant: TenantId(2), ..FRONT };

    fn call(from: CellId, origin: CellId, tag: u8) -> Message {
        let steps = vec![Step { cell: origin, handler: "".into(), context: Vec::new(), ticket: None }];
        let body = Body::Call { from, method: "run".into(), args: vec![tag] };
        Message { to: FRONT, body, return_stack: ReturnStack { steps, ..ReturnStack::default() } }
    }

    /// The fields of the cell's row, in the order in which versions added them.
    fn fields() -> [Vec<u8>; 9] {
        [
            encode(&(
                CellSummary { seq: 7, module: Hash([1; 32]) },
                8u64,
                [2u64, 5],
                900u32,
                vec![(1u16, 3u32)],
            )),
            encode(&Time(9)),
            encode(&vec![(1u16, 7u64, 0u32)]),
            encode(&vec![(RIVAL.tenant, [1u64, 0, 2])]),
            encode(&vec![(1u16, 4u32)]),
            encode(&2u32),
            encode(&Some(50u32)),
            encode(&6u32),
            encode(&Some((1i64, 2u64))),
        ]
    }

    fn old_state(row: &[u8]) -> State {
        let (mut state, owner) = (State::in_memory(), SecretKey::from_seed([1; 32]).public());
        state.write(
            &keys::tenant(FRONT.tenant),
            &Tenant { name: "t".into(), owner, quotas: Quotas::default() },
        );
        state.write(&layout::usage(FRONT.tenant), &Usage { waiting: 5, ..Usage::default() });
        state.put(&keys::cell(FRONT), row);
        state
    }

    #[test]
    fn a_cells_row_of_any_earlier_version_keeps_its_counts_and_its_own_estimate() {
        for count in 1..=fields().len() {
            let mut state = old_state(&fields()[..count].concat());

            rebuild(&mut state, HERE);

            let row: CellRow = state.read(&keys::cell(FRONT)).unwrap();
            assert_eq!(
                (row.summary.seq, row.logged, encode(&row.in_flight)),
                (7, 8, encode(&vec![(1u16, 3u32)]))
            );
            assert_eq!(
                (row.in_flight_for_others.is_empty(), row.gas.own()),
                (count < 5, if count < 7 { 900 } else { 50 })
            );
        }
    }

    #[test]
    fn overtaken_and_queued_messages_all_run_in_their_senders_orders() {
        let mut state = old_state(&fields().concat());
        let inbox = [
            call(BACK, RIVAL, 0),
            call(BACK, BACK, 1),
            call(RIVAL, RIVAL, 10),
            call(FRONT, FRONT, 20),
            call(BACK, BACK, 2),
        ];
        (0..)
            .zip(inbox)
            .for_each(|(number, it)| _ = state.write(&numbered(layout::inbox(FRONT), number), &it));
        state.write(&layout::last_forwarded(FRONT, BACK), &1u64);
        let visitors = [&VISITOR_QUEUES[..], &[0, 1, 0, 0, 0, 1, 0, 2]].concat();
        _ = [11, 12]
            .map(|tag| state.write(&numbered(visitors.clone(), tag.into()), &call(RIVAL, RIVAL, tag)));

        rebuild(&mut state, HERE);

        let router = Router::load(&mut state, HERE, 1);
        assert!(router.has_backlog() && router.account(FRONT.tenant).unwrap().usage.waiting == 4);
        let mut ctx = BlockContext::open(router, state, &Block { height: Height(1), ..Block::default() });
        let (handle, mut tags) = (ctx.open_cell(FRONT).unwrap(), Vec::new());
        while let Some(Message { body: Body::Call { args, .. }, .. }) = ctx.take(handle) {
            tags.extend(args);
        }
        assert_eq!(tags[0], 20, "the cell's own queue goes first");
        tags.sort_by_key(|tag| tag / 10);
        assert_eq!(tags, [0, 1, 2, 10, 11, 12, 20]);
        let (_, mut state, _) = ctx.close();
        assert_eq!(state.next(&layout::inboxes(), &[PRIVATE, 19]), None);
    }

    /// Version 7 put any number of requests for randomness ahead of the owner's calls.
    #[test]
    fn requests_in_a_managers_inbox_move_out_of_the_owners_queue() {
        let (mut state, to) = (old_state(&fields()[0]), CellId::manager(HERE, FRONT.tenant));
        state.put(&keys::cell(to), &fields()[0]);
        (0..2_000).for_each(|n| {
            _ = state.write(&numbered(layout::inbox(to), n), &Message { to, ..call(BACK, BACK, 0) })
        });

        rebuild(&mut state, HERE);

        let (row, mut left) = (state.read::<CellRow>(&keys::cell(to)).unwrap(), 0);
        state.read_all(layout::inbox(to), |_, _: Message| left += 1);
        assert_eq!((row.inbox.own_len(), row.inbox.is_empty(), left), (0, false, 2_000));
        let router = Router::load(&mut state, HERE, 1);
        assert!(router.has_backlog());
        let mut ctx = BlockContext::open(router, state, &Block { height: Height(1), ..Block::default() });
        let handle = ctx.open_cell(to).unwrap();
        assert_eq!(std::iter::from_fn(|| ctx.take(handle)).count(), 2_000);
    }
}
