//! **`admit.barrier`.** Keeps the calls of `admit` that have asked another subnet, so that a barrier can wait for them.
//!
//! At the operator's manager, a barrier first waits for each earlier `admit` that has asked another subnet.
//! It fails those that asked 20 s or more before it came, and their answers then do nothing.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use tess_protocol::{Failure, TenantId, Time};
use tess_routing::layout::{self, Rows};
use tess_routing::{Answer, BlockContext, CellHandle, ReturnStack};

use super::{barrier, invalid};

/// A barrier that comes after so long fails the `admit`. The other subnet may be down, or a restore may have lost its answer.
const ASKING_MAX: Duration = Duration::from_secs(20);
const ENTRIES_MAX: usize = 1_024;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) enum Entry {
    /// Its question carries this too. A restored subnet may give out a ticket again, but not at the same time.
    Admit {
        ticket: u64,
        asked_at: Time,
    },
    Barrier {
        passes_upgrades: bool,
    },
}

/// In the order of the calls. The first is never a barrier.
type Entries = Vec<(Entry, ReturnStack)>;

fn load(ctx: &mut BlockContext) -> Entries {
    ctx.state.read(&layout::admissions()).unwrap_or_default()
}

/// Lets the barriers go on that no longer have an `admit` before them.
fn save(ctx: &mut BlockContext, manager: CellHandle, entries: Entries) {
    let mut left = Entries::new();
    for (entry, mut return_stack) in entries {
        match entry {
            Entry::Barrier { passes_upgrades } if left.is_empty() => {
                let answer = barrier::await_upgrades(ctx, manager, passes_upgrades, &mut return_stack);
                ctx.answer(manager, return_stack, answer.unwrap_or_else(Answer::Failed));
            }
            _ => left.push((entry, return_stack)),
        }
    }
    barrier::save_list(ctx, TenantId::OPERATOR, &layout::admissions(), &left);
}

/// Takes the return stack, unless it fails.
pub(super) fn push(
    ctx: &mut BlockContext,
    manager: CellHandle,
    entry: Entry,
    return_stack: &mut ReturnStack,
) -> Result<Answer, Failure> {
    let mut entries = load(ctx);
    if entries.len() >= ENTRIES_MAX {
        return Err(Failure::OverQuota(format!("{ENTRIES_MAX} calls are waiting for other subnets already")));
    }
    entries.push((entry, std::mem::take(return_stack)));
    save(ctx, manager, entries);
    Ok(Answer::Replied(Vec::new()))
}

/// Whether that `admit` still awaits its answer.
pub(super) fn is_asking(ctx: &mut BlockContext, admit: Entry) -> bool {
    load(ctx).iter().any(|(entry, _)| *entry == admit)
}

/// Gives that answer to the calls that `has_ended` picks. Returns whether any `admit` is still asking.
pub(super) fn end(
    ctx: &mut BlockContext,
    manager: CellHandle,
    answer: &Answer,
    has_ended: impl Fn(Entry) -> bool,
) -> bool {
    let (ended, left): (Entries, Entries) = load(ctx).into_iter().partition(|(entry, _)| has_ended(*entry));
    ended.into_iter().for_each(|(_, return_stack)| ctx.answer(manager, return_stack, answer.clone()));
    let is_any_asking = left.iter().any(|(entry, _)| matches!(entry, Entry::Admit { .. }));
    save(ctx, manager, left);
    is_any_asking
}

/// [`end`] for those that have asked too long ago.
pub(super) fn fail_overdue(ctx: &mut BlockContext, manager: CellHandle) -> bool {
    let (now, failure) =
        (ctx.time(), invalid("the subnet that was asked about the tenant has not answered. Admit it again"));
    let is_overdue =
        |entry| matches!(entry, Entry::Admit { asked_at, .. } if now.since(asked_at) >= ASKING_MAX);
    end(ctx, manager, &Answer::Failed(failure), is_overdue)
}
