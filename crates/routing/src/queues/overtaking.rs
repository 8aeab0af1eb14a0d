//! Rule I8. A cell's own messages may overtake those in the chains that other tenants began.
//!
//! Rule Q10 bounds such chains only by their number, and each of their messages can take a whole turn. In one queue with
//! those, the calls of the cell's clients would pile up until they counted as a load (rule U8).
//!
//! An overtaken message keeps its row, which is then below the inbox's `front`. So those stay in order, and so do the rest.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::bounds::{OVERTAKEN_AT_ONCE_MAX, OVERTAKING_GAS_MAX, ROW_GAS};
use crate::layout::{self, Rows, number_of, numbered};
use crate::queues::inbox::is_for_another;
use crate::queues::waiting::Source;
use crate::{BlockContext, Body, CellHandle, Message};

/// Part of a cell's row while its inbox has messages of other tenants' chains, or any that have been overtaken.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(crate) struct Overtaking {
    /// What those chains have used, less what has overtaken them. Nothing overtakes unless it is positive, so they have
    /// at least half of the cell's gas.
    credit: i64,
    /// How many stored messages are below the inbox's `front`.
    pub(crate) overtaken: u64,
}

/// The key of the number of the last overtaken message from this one's sender, if a cell sent it.
fn last_overtaken_key(message: &Message) -> Option<Vec<u8>> {
    let (Body::Call { from, .. } | Body::Answer { from, .. }) = message.body else { return None };
    Some(layout::last_overtaken(message.to, from))
}

impl BlockContext {
    /// Takes the first stored message that may overtake, unless none stands ahead of it or the credit is spent.
    pub(crate) fn take_overtaking(&mut self, handle: CellHandle) -> Option<Message> {
        let cell = &self.cells[handle];
        let has_both_kinds = (1..cell.waiting()).contains(&cell.row.waiting_for_others.into());
        let mut overtaking = cell.row.overtaking.filter(|it| it.credit > 0 && has_both_kinds)?;
        let (id, numbers) = (cell.id, cell.row.front..cell.row.back);
        let mut taken = None;
        for number in numbers.take(OVERTAKEN_AT_ONCE_MAX) {
            let key = numbered(layout::inbox(id), number);
            let Some(message) = self.state.read::<Message>(&key) else { break };
            let last_key = last_overtaken_key(&message);
            // Rule I1. All that one cell sends to another keeps its order, whoever began the chains.
            if is_for_another(&message) || last_key.as_ref().is_some_and(|key| self.state.get(key).is_some())
            {
                let bytes = last_key.map_or(0, |key| self.state.write(&key, &number));
                self.charge_row(id.tenant, bytes);
                overtaking.overtaken += 1;
                self.row_mut(handle).front += 1;
                continue;
            }
            if overtaking.overtaken > 0 {
                self.state.delete(&key);
                self.row_mut(handle).front += 1;
                // It may go on to wait, or be held, without running.
                overtaking.credit -= ROW_GAS.cast_signed();
                taken = Some(message);
            }
            break;
        }
        self.row_mut(handle).overtaking = Some(overtaking);
        taken
    }

    /// Takes the oldest message that has been overtaken, if there is one.
    pub(crate) fn take_overtaken(&mut self, handle: CellHandle) -> Option<Message> {
        let cell = &mut self.cells[handle];
        cell.row.overtaking.as_mut().filter(|it| it.overtaken > 0)?.overtaken -= 1;
        let (key, message) = self.state.first::<Message>(layout::inbox(cell.id))?;
        self.state.delete(&key);
        if let Some(last_key) = last_overtaken_key(&message)
            && self.state.read(&last_key) == Some(number_of(&key))
        {
            self.state.delete(&last_key);
        }
        Some(message)
    }

    /// Counts the gas of the message that was last begun for or against the cell's credit.
    pub(crate) fn update_overtaking_credit(&mut self, handle: CellHandle, gas: u64) {
        let (row, gas) = (&mut self.cells[handle].row, gas.cast_signed());
        if self.queues.running.is_for_another && row.waiting_for_others > 0 {
            let credit = &mut row.overtaking.get_or_insert_default().credit;
            *credit = (*credit + gas).min(OVERTAKING_GAS_MAX.cast_signed());
        } else if let (Source::Inbox { has_overtaken: true }, Some(overtaking)) =
            (self.queues.running.source, &mut row.overtaking)
        {
            overtaking.credit -= gas;
        }
    }
}
