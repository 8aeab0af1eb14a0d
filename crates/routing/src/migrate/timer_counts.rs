//! Before version 10, nothing said which handlers a cell's timers were for.

use std::collections::BTreeMap;

use tess_protocol::{CellId, Time};
use tess_state::State;

use crate::layout::{self, Rows};
use crate::{Body, Message, Name, count_timers};

pub(super) fn count(state: &mut State) {
    let mut counts = BTreeMap::<Vec<u8>, i64>::new();
    let mut note = |cell, handler: Name| *counts.entry(layout::timer_count(cell, &handler)).or_default() += 1;
    state.read_all(layout::all_timers(), |_, (_, cell, handler, _): (Time, CellId, Name, Vec<u8>)| {
        note(cell, handler)
    });
    for queues in [layout::inboxes(), layout::all_held()] {
        state.read_all(queues, |_, message: Message| {
            if let Body::Timer { handler, .. } = message.body {
                note(message.to, handler);
            }
        });
    }
    counts.into_iter().for_each(|(key, count)| count_timers(state, &key, count, Time::default()));
}

#[cfg(test)]
mod tests {
    use tess_protocol::{SubnetId, TenantId};

    use super::*;
    use crate::layout::numbered;
    use crate::{ReturnStack, TimerCount};

    #[test]
    fn timers_are_counted_whether_they_are_set_or_due_or_held() {
        let (mut state, to) =
            (State::in_memory(), CellId { subnet: SubnetId(0), tenant: TenantId(1), number: 1 });
        state.write(&layout::timer(to.tenant, Time(5), 1), &(Time(5), to, "pay", vec![0u8; 8]));
        for queue in [layout::inbox(to), numbered(layout::held(to.tenant, 1), 1)] {
            let body = Body::Timer { handler: "pay".into(), args: vec![0; 8] };
            state.write(&numbered(queue, 0), &Message { to, body, return_stack: ReturnStack::default() });
        }

        count(&mut state);

        assert_eq!(
            state.read(&layout::timer_count(to, "pay")),
            Some(TimerCount { count: 3, from: (Time(0), 0) })
        );
    }
}
