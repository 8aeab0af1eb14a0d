//! Before version 10, nothing said which handlers a cell's timers were for.

use std::collections::BTreeMap;

use tess_protocol::manager::Tenant;
use tess_protocol::{CellId, TenantId, Time, keys};

use super::Migration;
use crate::held::Kind;
use crate::layout::{self, Rows};
use crate::{Body, Message, Name, count_timer};

pub(super) fn count(Migration { state, .. }: &mut Migration<'_>) {
    let (mut counts, mut tenants) = (BTreeMap::<(CellId, Name), i64>::new(), Vec::new());
    state.read_all(keys::tenants(), |key, _: Tenant| {
        tenants.extend(key.last_chunk().map(|id| TenantId(u16::from_be_bytes(*id))));
    });
    for tenant in &tenants {
        state.read_all(layout::timers(*tenant), |_, (_, cell, handler, _): (Time, CellId, Name, Vec<u8>)| {
            *counts.entry((cell, handler)).or_default() += 1;
        });
    }
    let held = tenants.iter().map(|tenant| layout::held(*tenant, Kind::Timer as u8));
    for queues in held.chain([layout::inboxes()]) {
        state.read_all(queues, |_, message: Message| {
            if let Body::Timer { handler, .. } = message.body {
                *counts.entry((message.to, handler)).or_default() += 1;
            }
        });
    }
    for ((cell, handler), count) in counts {
        count_timer(state, cell, &handler, count);
    }
}
