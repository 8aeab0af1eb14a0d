//! Randomness that nobody could know when it was asked for (rule `timers.randomness`).
//!
//! **`timers.randomness`.** While requests wait, the state names one height whose *draw* it wants. That is
//! the subnet's threshold signature on `tess/draw`, the network, the subnet, that height and its block's
//! hash. Replicas sign their shares only once they have executed that height, and the signature enters a
//! later block.
//!
//! The draw answers all that was asked up to that height, in order, each with a hash of the draw and the
//! request's position. The next height wanted is that of the block which took the draw. No other draw is
//! taken, so a maker has no choice.

use tess_crypto::Hash;
use tess_protocol::{Block, BlockHash, CellId, Draw, Height, encode, keys};
use tess_routing::layout::{self, Rows, numbered};
use tess_routing::{Answer, BlockContext, CellHandle, ReturnStack};
use tess_state::State;

/// When it was asked, of which manager, and by whom.
type Request = (Height, CellId, ReturnStack);

/// A draw that version 13 left waiting names no block.
pub(crate) fn wanted(state: &mut State) -> Option<(Height, BlockHash)> {
    Some((state.read(&layout::draw_wanted())?, state.read(&keys::draw_block()).unwrap_or_default()))
}

/// To be called at the end of each block.
pub(crate) fn record(state: &mut State, block: &Block) {
    if state.read(&layout::draw_wanted()) == Some(block.height) {
        state.write(&keys::draw_block(), &block.hash());
    }
}

pub(crate) fn ask(ctx: &mut BlockContext, handle: CellHandle, mut return_stack: ReturnStack) {
    // Rule `messages.ids`. A request that a restore has lost gets other bytes.
    return_stack.makes_no_ids = true;
    let (height, manager) = (ctx.height(), ctx.id(handle));
    let key = numbered(layout::draw_requests(), ctx.ticket());
    let bytes = ctx.state.write(&key, &(height, manager, return_stack));
    ctx.charge_row(manager.tenant, bytes);
    if wanted(&mut ctx.state).is_none() {
        ctx.state.write(&layout::draw_wanted(), &height);
    }
}

/// Answers all that was asked up to the draw's height. Its signature must have been checked.
pub(crate) fn take(ctx: &mut BlockContext, draw: &Draw) {
    if wanted(&mut ctx.state) != Some((draw.height, draw.block)) {
        return;
    }
    ctx.state.delete(&layout::draw_wanted());
    ctx.state.delete(&keys::draw_block());
    let mut position = 0u64;
    while let Some((key, (asked, manager, return_stack))) =
        ctx.state.first::<Request>(layout::draw_requests())
    {
        if asked > draw.height {
            // One draw for all the rest. One for each height would fall behind a cell that asks in every block.
            ctx.state.write(&layout::draw_wanted(), &ctx.height());
            return;
        }
        ctx.state.delete(&key);
        ctx.charge_row(manager.tenant, 0);
        let bytes = Hash::of(&encode(&(b"tess/random", draw.signature, position)));
        position += 1;
        if let Some(handle) = ctx.open_cell(manager) {
            ctx.answer(handle, return_stack, Answer::Replied(bytes.0.to_vec()));
        }
    }
}
