//! Randomness that nobody could know when it was asked for (rule W2).

use tess_crypto::Hash;
use tess_protocol::{CellId, Draw, Height, encode};
use tess_routing::layout::{self, Rows, numbered};
use tess_routing::{Answer, Slot, Traffic, WayBack};
use tess_state::State;

/// When it was asked, of which manager, and by whom.
type Request = (Height, CellId, WayBack);

pub(crate) fn wanted(state: &mut State) -> Option<Height> {
    state.read(&layout::draw_wanted())
}

pub(crate) fn ask(traffic: &mut Traffic, slot: Slot, way_back: WayBack) {
    let (height, manager) = (traffic.height(), traffic.id(slot));
    let key = numbered(layout::draw_requests(), traffic.ticket());
    let bytes = traffic.state.write(&key, &(height, manager, way_back));
    traffic.charge_row(manager.tenant, bytes);
    if wanted(&mut traffic.state).is_none() {
        traffic.state.write(&layout::draw_wanted(), &height);
    }
}

/// Answers all that was asked up to the draw's height. Its signature must have been checked.
pub(crate) fn take(traffic: &mut Traffic, draw: &Draw) {
    if wanted(&mut traffic.state) != Some(draw.height) {
        return;
    }
    traffic.state.delete(&layout::draw_wanted());
    let mut position = 0u64;
    while let Some((key, (asked, manager, way_back))) =
        traffic.state.first::<Request>(layout::draw_requests())
    {
        if asked > draw.height {
            // One draw for all the rest. One for each height would fall behind a cell that asks in every block.
            traffic.state.write(&layout::draw_wanted(), &traffic.height());
            return;
        }
        traffic.state.delete(&key);
        traffic.charge_row(manager.tenant, 0);
        let bytes = Hash::of(&encode(&(b"tess/random", draw.signature, position)));
        position += 1;
        if let Some(slot) = traffic.open_cell(manager) {
            traffic.answer(slot, way_back, Answer::Replied(bytes.0.to_vec()));
        }
    }
}
