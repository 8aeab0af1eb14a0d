//! Shows an owner how far another subnet has come, where it can make no call of its own. The answer is newer than the question, whatever the clocks say.

use tess_protocol::manager::PEER_HEIGHT;
use tess_protocol::{CellId, Failure, Height, SubnetId, encode};
use tess_routing::{Answer, BlockContext, CellHandle, Name, Request, ReturnStack};

use super::invalid;

/// Takes the return stack.
pub(super) fn ask(
    ctx: &mut BlockContext,
    manager: CellHandle,
    peer: SubnetId,
    return_stack: &mut ReturnStack,
) -> Result<Answer, Failure> {
    if ctx.router().destination(peer) == ctx.router().here() {
        return Err(invalid(format!(
            "this subnet knows no other subnet {peer}. It may have missed the order that adds it"
        )));
    }
    // A tenant that is busy, full or suspended can still ask one question at a time.
    if !ctx.has_room(manager, peer) && ctx.calls_towards(manager, peer) > 0 {
        return Err(Failure::OverQuota(format!("too many calls wait for subnet {peer}")));
    }
    let (to, name) = (CellId::manager(peer, ctx.id(manager).tenant), || Name::from(PEER_HEIGHT));
    let request =
        Request { to, method: name().into(), args: Vec::new(), handler: name().into(), context: Vec::new() };
    ctx.occupy(manager, peer, return_stack);
    ctx.call(manager, request, std::mem::take(return_stack));
    Ok(Answer::Replied(Vec::new()))
}

pub(super) fn answer(ctx: &BlockContext) -> Answer {
    Answer::Replied(encode(&Some(ctx.height())))
}

/// A subnet that lacks the tenant has no manager to answer.
pub(super) fn pass_on(answer: &Answer) -> Answer {
    match answer {
        Answer::Failed(Failure::UnknownCell) => Answer::Replied(encode(&None::<Height>)),
        other => other.clone(),
    }
}
