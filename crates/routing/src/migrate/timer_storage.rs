//! Before version 10, a timer stopped counting against its tenant's storage when it fell due, and not when it ran.

use std::collections::BTreeMap;

use tess_protocol::TenantId;
use tess_state::State;

use crate::layout::{self, Rows};
use crate::queues::deferred;
use crate::{Body, Message, Usage};

pub(super) fn count_due_timers(state: &mut State) {
    let mut uncounted = BTreeMap::<TenantId, u64>::new();
    for queues in [layout::inboxes(), layout::all_held()] {
        state.read_all(queues, |_, message: Message| {
            if let Body::Timer { .. } = message.body {
                *uncounted.entry(message.to.tenant).or_default() += deferred::storage_bytes(&message);
            }
        });
    }
    for (tenant, bytes) in uncounted {
        let usage: Usage = state.read(&layout::usage(tenant)).unwrap_or_default();
        state.write(&layout::usage(tenant), &Usage { storage_bytes: usage.storage_bytes + bytes, ..usage });
    }
}

#[cfg(test)]
mod tests {
    use tess_protocol::{CellId, SubnetId};

    use super::*;
    use crate::layout::numbered;
    use crate::{ReturnStack, timer_bytes};

    #[test]
    fn timers_in_inboxes_and_held_timers_are_added_to_their_tenants_storage() {
        let (mut state, to) =
            (State::in_memory(), CellId { subnet: SubnetId(0), tenant: TenantId(1), number: 1 });
        state.write(&layout::usage(to.tenant), &Usage { storage_bytes: 1_000, ..Usage::default() });
        for queue in [layout::inbox(to), numbered(layout::held(to.tenant, 1), 1)] {
            let body = Body::Timer { handler: "pay".into(), args: vec![0; 8] };
            state.write(&numbered(queue, 0), &Message { to, body, return_stack: ReturnStack::default() });
        }

        count_due_timers(&mut state);

        let usage: Usage = state.read(&layout::usage(to.tenant)).unwrap();
        assert_eq!(usage.storage_bytes, 1_000 + 2 * timer_bytes("pay", &[0; 8]));
    }
}
