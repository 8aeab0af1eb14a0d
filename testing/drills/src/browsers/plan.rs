//! What the TypeScript clients are to do. `gatehouse/storefront/drill/visits.ts` reads it.

use fastrand::Rng;
use gatehouse_onsale::trace::{Kind, World};
use serde::Serialize;

const EVENT_EVERY_MS: u64 = 2_000;
/// A buyer leaves after this many events and a new one takes their place, so first events also meet the faults.
pub(super) const EVENTS_A_VISIT: u64 = 10;

/// One buyer's events, in order.
#[derive(Serialize)]
pub(super) struct Visit {
    pub(super) user: u32,
    pub(super) secret_key: String,
    pub(super) events: Vec<Event>,
    /// If its link is slow, the gateways' addresses at the far end of that.
    pub(super) slow_gateways: Option<Vec<String>>,
    /// When it reads the large map, if it does.
    pub(super) map_at_ms: Option<u64>,
}

/// Every field is filled in, and each op uses those that it needs.
#[derive(Serialize)]
pub(super) struct Event {
    pub(super) at_ms: u64,
    op: Kind,
    section: u32,
    seats: Vec<u32>,
    to: u32,
    amount: u64,
}

/// How many buyers take one client's place in turn, at most.
pub(super) fn visits_a_client(seconds: u64) -> u32 {
    (seconds * 1_000).div_ceil(EVENT_EVERY_MS * EVENTS_A_VISIT) as u32 + 1
}

/// One client's events, with the mix of the standard on-sale, divided among the buyers who take its place in turn.
pub(super) fn draw(world: &World, seconds: u64, rng: &mut Rng) -> Vec<Vec<Event>> {
    let mut times = (rng.u64(..EVENT_EVERY_MS)..seconds * 1_000).step_by(EVENT_EVERY_MS as usize).peekable();
    let (mut visits, mut length) = (Vec::new(), rng.u64(1..=EVENTS_A_VISIT));
    while times.peek().is_some() {
        let section = rng.u32(..world.sections);
        let first = rng.u32(..world.seats() - 1);
        let event = |at_ms| {
            let (op, seats) = (draw_op(rng), vec![first, first + 1]);
            Event { at_ms, op, section, seats, to: rng.u32(..world.users), amount: 100 }
        };
        visits.push(times.by_ref().take(length as usize).map(event).collect());
        length = EVENTS_A_VISIT;
    }
    visits
}

fn draw_op(rng: &mut Rng) -> Kind {
    match rng.u32(..300) {
        0..160 => Kind::Look,
        160..200 => Kind::Tickets,
        200..246 => Kind::Hold,
        246..277 => Kind::Buy,
        277..287 => Kind::Topup,
        287..297 => Kind::Release,
        _ => Kind::Give,
    }
}
