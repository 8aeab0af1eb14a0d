//! The record cell by cell: each cell's messages and reads, in order of `seq`.

use std::fmt;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use crate::batch::Batch;
use crate::record::{Answer, At, Call, Cell, Final, Step, Verdict};
use crate::sorter::{Sortable, Writer};

/// Something that the record says about a cell.
#[derive(Serialize, Deserialize)]
pub(crate) enum Fact {
    /// A call with no outcome might have come here. That excuses nothing, but helps to explain a gap.
    Unfinished,
    Message(Message),
    Sighting(Sighting),
}

impl Sortable for (Cell, Fact) {
    type Key = (u64, u8, u64);

    fn group(&self) -> u64 {
        match self.0 {
            Cell::Section(section) => section.into(),
            Cell::Wallet(wallet) => 1 << 32 | u64::from(wallet),
        }
    }

    /// A read at some `seq` follows that message.
    fn key(&self) -> Self::Key {
        match &self.1 {
            Fact::Unfinished => (0, 0, 0),
            Fact::Message(message) => (message.step().seq, 1, message.call.event),
            Fact::Sighting(sighting) => (sighting.at().seq, 2, sighting.at().time),
        }
    }
}

/// Files all that a batch says under the cells that it concerns.
pub(crate) fn note_facts(batch: Batch, facts: &mut Writer<(Cell, Fact)>) -> Result<()> {
    let world = &batch.run.world;
    for call in batch.calls {
        if call.outcome.is_none() {
            let mut route = call.route(world);
            route.sort_unstable();
            route.dedup();
            route.into_iter().try_for_each(|cell| facts.push(&(cell, Fact::Unfinished)))?;
        }
        for (index, step) in call.steps().iter().enumerate() {
            facts.push(&(step.cell, Fact::Message(Message { call: call.clone(), index })))?;
        }
    }
    for read in batch.reads {
        if let (cell, Some(answer)) = (read.cell(world), read.answer) {
            facts.push(&(
                cell,
                Fact::Sighting(Sighting::Read { event: read.event, user: read.user, answer }),
            ))?;
        }
    }
    batch
        .finals
        .into_iter()
        .try_for_each(|last| facts.push(&(last.cell(world), Fact::Sighting(Sighting::Final(last)))))
}

/// One step of a call that has an outcome.
#[derive(Serialize, Deserialize)]
pub(crate) struct Message {
    pub(crate) call: Call,
    /// Which of the call's steps, from 0.
    pub(crate) index: usize,
}

impl Message {
    pub(crate) fn step(&self) -> &Step {
        &self.call.steps()[self.index]
    }

    pub(crate) fn verdict(&self) -> &Verdict {
        &self.call.outcome.as_ref().expect("only an outcome has steps").verdict
    }
}

impl fmt::Display for Message {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Step { cell, seq, height, .. } = self.step();
        write!(f, "step {} of {} in {cell} at seq {seq}, height {height}", self.index + 1, self.call)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Sighting {
    Read { event: u64, user: u32, answer: Answer },
    Final(Final),
}

impl Sighting {
    pub(crate) fn at(&self) -> &At {
        match self {
            Self::Read { answer, .. } => &answer.at,
            Self::Final(last) => last.at(),
        }
    }
}

impl fmt::Display for Sighting {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Read { event, .. } => write!(f, "the read of event {event}")?,
            Self::Final(Final::User { user, .. }) => write!(f, "the final read of user {user}")?,
            Self::Final(Final::Section { .. } | Final::Rows { .. }) => write!(f, "the final read")?,
        }
        write!(f, " at seq {}, height {}", self.at().seq, self.at().height)
    }
}
