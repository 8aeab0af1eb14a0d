//! P8. Each cell's history may make sense alone, and yet an answer may have run before its question.

use std::collections::{BTreeSet, HashMap};
use std::mem;
use std::ops::Range;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::findings::{Findings, broken};
use crate::history::Message;
use crate::record::{Cell, Step};
use crate::spill::Spill;

const WRITE_BYTES: usize = 256 << 10;
/// Every cell is read at once.
const READ_BYTES: usize = 512;

/// No call goes back in height on any one subnet.
pub(crate) fn check_heights(batch: &Batch, findings: &Findings) {
    let world = &batch.run.world;
    for call in batch.calls.iter().filter(|call| call.steps().len() > 1) {
        let mut heights = HashMap::new();
        for step in call.steps() {
            if heights.insert(world.subnet_of(step.cell), step.height).is_some_and(|last| step.height < last)
            {
                broken!(findings, OneOrder, "{call} goes back in height: {:?}", call.steps());
            }
        }
    }
}

/// A message, and its neighbours among the steps of its call.
#[derive(Serialize, Deserialize)]
struct Dependency {
    event: u64,
    seq: u64,
    previous: Option<(Cell, u64)>,
    next: Option<Cell>,
}

/// One cell's messages in order, on disk.
#[derive(Default)]
pub(crate) struct Sequence {
    written: Vec<Range<u64>>,
    buffer: Vec<u8>,
}

impl Sequence {
    pub(crate) fn push(&mut self, message: &Message, spill: &Spill) -> Result<()> {
        let (earlier, rest) = message.call.steps().split_at(message.index);
        let previous = earlier.last().map(|&Step { cell, seq, .. }| (cell, seq));
        let dependency = Dependency {
            event: message.call.event,
            seq: rest[0].seq,
            previous,
            next: rest.get(1).map(|step| step.cell),
        };
        self.buffer = postcard::to_extend(&dependency, mem::take(&mut self.buffer))?;
        if self.buffer.len() < WRITE_BYTES { Ok(()) } else { self.flush(spill) }
    }

    /// It must be called after the last message.
    pub(crate) fn flush(&mut self, spill: &Spill) -> Result<()> {
        self.written.push(spill.append(&mem::take(&mut self.buffer))?);
        Ok(())
    }
}

/// How far a cell has run.
struct Cursor<I> {
    run_seq: Option<u64>,
    waiting: Option<Dependency>,
    rest: I,
}

/// Runs every cell as far as it can go, waking a cell when the step before one of its own has run.
pub(crate) fn check(sequences: Vec<(Cell, Sequence)>, spill: &Spill, findings: &Findings) -> Result<()> {
    let mut cursors = HashMap::new();
    for (cell, sequence) in sequences {
        let mut rest = sequence.written.into_iter().flat_map(|extent| spill.read(extent, READ_BYTES, false));
        cursors.insert(cell, Cursor { run_seq: None, waiting: rest.next().transpose()?, rest });
    }
    let mut awake: BTreeSet<Cell> = cursors.keys().copied().collect();
    while let Some(cell) = awake.pop_last() {
        while let Some(Dependency { seq, previous, next, .. }) = cursors[&cell].waiting
            && previous.is_none_or(|(cell, seq)| cursors[&cell].run_seq >= Some(seq))
        {
            let cursor = cursors.get_mut(&cell).expect("it was just seen");
            (cursor.run_seq, cursor.waiting) = (Some(seq), cursor.rest.next().transpose()?);
            awake.extend(next);
        }
    }
    for (cell, cursor) in cursors {
        if let Some(Dependency { event, seq, .. }) = cursor.waiting {
            broken!(
                findings,
                OneOrder,
                "in no order of all the cells can event {event}, in {cell} at seq {seq}, follow its step before"
            );
        }
    }
    Ok(())
}
