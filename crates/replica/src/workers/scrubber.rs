//! **`disk.scrub`.** Damage to the checkpoint is found while peers still have sound copies, and costs only what it has hit.
//!
//! A node reads its checkpoint back at up to 2,048 records or 2 MiB a second, with a minute between passes.
//! It reads a tenth of that while it runs 1,000 messages a second.
//!
//! On any damage it stops answering and reads the whole checkpoint at once, and its log's batches too. It
//! keeps and serves every sound record, and fetches the rest, using what it has for one root to fill the
//! holes in others. So disks that are damaged in different places repair each other, if one has lost only
//! records that the others share.
//!
//! Each second it tries an unreadable record again, and repeats the pass if that works. A node without peers
//! only reports what a scrub finds, and goes on once a pass is sound.

use tess_protocol::decode;
use tess_state::{Error, Scrub, State};

use crate::job::JobResult;

/// How many steps are left out before the first pass, and between two passes.
const FIRST_REST: u32 = 10;
const REST: u32 = 60;
/// A step makes hundreds of small reads, behind which votes' syncs wait. So a node that runs this many messages between two
/// turns leaves out so many steps after each. See journal/one-disk.md.
const BUSY_MESSAGES: u64 = 1_000;
const BUSY_REST: u32 = 9;

/// Has the last checkpoint read back: a step at a time while it is trusted, and all at once when it is known to be damaged.
pub(super) struct Scrubber {
    mode: Mode,
    /// A step is with the checkpoint worker.
    is_reading: bool,
    passes: usize,
    /// How many messages have run since the last turn, and whether those before it made the node busy.
    messages: u64,
    is_busy: bool,
    /// A node without peers has nowhere to fetch from, so it goes on for as long as it does not need the damaged record.
    has_peers: bool,
}

enum Mode {
    /// The next step starts at this key, once so many have been left out.
    Watching {
        start: Vec<u8>,
        rest: u32,
    },
    /// The state has been forgotten, and the pass that finds all the damage has yet to begin.
    Damaged,
    Salvaging,
    /// Until the checkpoint is replaced, each step tries one record again that the `pass` could not read, since a disk may
    /// fail only for a while. If it can be read now, the pass is repeated.
    Waiting {
        pass: Box<Scrub>,
        retries: usize,
    },
}

impl Scrubber {
    pub(super) fn new(has_peers: bool) -> Self {
        let mode = Mode::Watching { start: Vec::new(), rest: FIRST_REST };
        Self { mode, is_reading: false, passes: 0, messages: 0, is_busy: false, has_peers }
    }

    pub(super) fn executed(&mut self, messages: u64) {
        self.messages += messages;
    }

    pub(super) fn step(&mut self, state: &State, reports: &mut Vec<JobResult>) {
        self.is_busy = std::mem::take(&mut self.messages) >= BUSY_MESSAGES;
        match &mut self.mode {
            Mode::Watching { rest: rest @ 1.., .. } => *rest -= 1,
            Mode::Watching { start, .. } if !self.is_reading => {
                let Some(scrub) = state.scrub(start) else { return };
                self.is_reading = true;
                reports.push(JobResult::ScrubPart(Box::new(scrub), start.is_empty().then_some(self.passes)));
            }
            // A bad sector can take long to fail, and would hold up each part of the checkpoint that replaces it.
            Mode::Waiting { pass, retries } if !self.is_reading && !state.is_checkpointing() => {
                let Some(scrub) = pass.retry(*retries) else { return };
                (self.is_reading, *retries) = (true, *retries + 1);
                reports.push(JobResult::ScrubPart(Box::new(scrub), None));
            }
            _ => {}
        }
    }

    /// The state has been reset because of damage.
    pub(super) fn damaged(&mut self) {
        self.mode = Mode::Damaged;
    }

    /// A new checkpoint is durable.
    pub(super) fn replaced(&mut self) {
        if !matches!(self.mode, Mode::Watching { .. }) {
            self.mode = Mode::Watching { start: Vec::new(), rest: FIRST_REST };
        }
    }

    /// Begins the pass over a damaged checkpoint, as soon as it can be read.
    pub(super) fn poll(&mut self, state: &State, reports: &mut Vec<JobResult>) {
        if matches!(self.mode, Mode::Damaged)
            && !self.is_reading
            && let Some(scrub) = state.scrub(&[])
        {
            (self.mode, self.is_reading) = (Mode::Salvaging, true);
            reports.push(JobResult::ScrubPart(Box::new(scrub), None));
        }
    }

    /// Takes a step's result. It fails if a checkpoint that was trusted turns out to be damaged.
    pub(super) fn scrubbed(
        &mut self,
        scrub: Box<Scrub>,
        state: &mut State,
        reports: &mut Vec<JobResult>,
    ) -> Result<(), Error> {
        self.is_reading = false;
        let (bytes, damaged_records) = (scrub.bytes_read(), scrub.damage().len() as u64);
        match &mut self.mode {
            Mode::Waiting { .. } if !scrub.is_first_record_damaged() => self.mode = Mode::Damaged,
            Mode::Damaged | Mode::Waiting { .. } => {}
            // A checkpoint that has been replaced may have been the last to use the record. The step is taken again.
            Mode::Watching { .. } if damaged_records > 0 && !state.is_of_last_checkpoint(&scrub) => {}
            Mode::Watching { start, rest } => {
                match scrub.damage().next() {
                    Some(error) if self.has_peers => return Err(error.clone()),
                    Some(error) => tracing::error!("{error}, and there are none; restore a backup"),
                    None => {}
                }
                reports.push(JobResult::Scrubbed { bytes, damaged_records });
                if scrub.is_done() {
                    (*start, *rest, self.passes) = (Vec::new(), REST, self.passes + 1);
                } else {
                    (*start, *rest) = (scrub.last_key().into(), if self.is_busy { BUSY_REST } else { 0 });
                }
            }
            Mode::Salvaging if !scrub.is_done() => {
                self.is_reading = true;
                reports.push(JobResult::ScrubPart(scrub, None));
            }
            Mode::Salvaging => {
                self.mode = Mode::Waiting { pass: scrub.clone(), retries: 0 };
                tracing::warn!(bytes, damaged_records, "the damaged checkpoint has been read through");
                reports.push(JobResult::Scrubbed { bytes, damaged_records });
                let note = state.salvage(*scrub)?;
                reports.extend(note.and_then(|note| decode(&note).ok()).map(JobResult::Salvaged));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use tess_disk::MemoryDisk;
    use tess_state::Progress;

    use super::*;

    /// The turns in which the steps of a first pass are taken.
    fn turns_of_a_pass(messages_a_turn: u64) -> Vec<u32> {
        let (mut state, _) = State::open(Arc::new(MemoryDisk::new()), 64 << 20).unwrap();
        (0..5_000_u32).for_each(|row| state.put(&row.to_be_bytes(), &[7; 1024]));
        let version = state.commit(1).unwrap();
        let mut part = state.checkpoint(&version, Vec::new()).unwrap();
        while let Progress::More(next) = state.checkpointed(part.write().unwrap()).unwrap() {
            part = next;
        }

        let (mut scrubber, mut turns) = (Scrubber::new(true), Vec::new());
        for turn in 0..FIRST_REST + REST {
            let mut reports = Vec::new();
            scrubber.executed(messages_a_turn);
            scrubber.step(&state, &mut reports);
            if let Some(JobResult::ScrubPart(mut scrub, _)) = reports.pop() {
                scrub.read();
                scrubber.scrubbed(scrub, &mut state, &mut reports).unwrap();
                turns.push(turn);
            }
        }
        assert_eq!(scrubber.passes, 1);
        turns
    }

    #[test]
    fn a_busy_node_scrubs_at_a_tenth_of_the_rate_and_still_ends_its_pass() {
        let (calm, busy) = (turns_of_a_pass(100), turns_of_a_pass(5_000));
        assert_eq!((&calm[..3], &busy[..3]), (&[10, 11, 12][..], &[10, 20, 30][..]));
        assert_eq!(calm.len(), busy.len());
    }
}
