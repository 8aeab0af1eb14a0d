//! Puts each cell's messages and reads in order of `seq`, and runs them through that cell's model.

use std::collections::HashMap;
use std::fmt;

use rayon::prelude::*;

use crate::Promise;
use crate::findings::{Findings, broken};
use crate::load::Record;
use crate::record::{Answer, At, Call, Cell, Final, Outcome, Read, Step, Verdict};
use crate::rows::Rows;
use crate::section::Section;
use crate::wallet::Wallet;

/// Gatehouse's rules for one kind of cell.
pub(crate) trait Model {
    fn run(&mut self, message: &Message) -> Result<(), Breach>;
    /// An error says what should have been shown.
    fn read(&mut self, user: u32, answer: &Answer) -> Result<(), String>;
    fn read_final(&mut self, last: &Final) -> Result<(), String>;
}

/// A promise that a message broke, and why.
pub(crate) struct Breach(pub(crate) Promise, pub(crate) String);

/// Compares the verdict that a call got with the one that the rules give it.
pub(crate) fn judge(got: &Verdict, deserved: Verdict) -> Result<(), Breach> {
    let promise = match (got, &deserved) {
        _ if *got == deserved => return Ok(()),
        (Verdict::Balance(_), _) => Promise::Money,
        (Verdict::Done, Verdict::Taken | Verdict::NotOwner) => Promise::OneHolder,
        (Verdict::Done, _) => Promise::Successes,
        _ => Promise::Refusals,
    };
    Err(Breach(promise, format!("it got {got:?}, where the rules give {deserved:?}")))
}

/// One step of one call.
pub(crate) struct Message<'a> {
    pub(crate) call: &'a Call,
    pub(crate) outcome: &'a Outcome,
    /// Which of the call's steps, from 0.
    pub(crate) index: usize,
    /// Where the call is among the record's.
    pub(crate) position: usize,
    seq: u64,
}

impl Message<'_> {
    pub(crate) fn step(&self) -> &Step {
        &self.outcome.steps[self.index]
    }
}

impl fmt::Display for Message<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Step { cell, seq, height, .. } = self.step();
        write!(f, "step {} of {} in {cell} at seq {seq}, height {height}", self.index + 1, self.call)
    }
}

#[derive(Clone, Copy)]
enum Sighting<'a> {
    Read(&'a Read, &'a Answer),
    Final(&'a Final),
}

impl Sighting<'_> {
    fn at(&self) -> &At {
        match self {
            Self::Read(_, answer) => &answer.at,
            Self::Final(last) => last.at(),
        }
    }
}

impl fmt::Display for Sighting<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Read(read, _) => write!(f, "the read of event {}", read.event)?,
            Self::Final(Final::User { user, .. }) => write!(f, "the final read of user {user}")?,
            Self::Final(Final::Section { .. } | Final::Rows { .. }) => write!(f, "the final read")?,
        }
        write!(f, " at seq {}, height {}", self.at().seq, self.at().height)
    }
}

/// All that the record says about one cell.
pub(crate) struct History<'a> {
    cell: Cell,
    laid_out_seq: u64,
    pub(crate) messages: Vec<Message<'a>>,
    sightings: Vec<Sighting<'a>>,
    /// Calls with no outcome that might have come here. They excuse nothing, but help to explain a gap.
    unfinished: usize,
}

/// One for each cell, at its `World::index_of`.
pub(crate) fn histories(record: &Record) -> Vec<History<'_>> {
    let (run, world) = (&record.run, &record.run.world);
    let sections = (0..).map(Cell::Section).zip(&run.section_seq);
    let wallets = (0..).map(Cell::Wallet).zip(&run.wallet_seq);
    let mut histories: Vec<History> = (sections.chain(wallets))
        .map(|(cell, &laid_out_seq)| History {
            cell,
            laid_out_seq,
            messages: Vec::new(),
            sightings: Vec::new(),
            unfinished: 0,
        })
        .collect();

    for (position, call) in record.calls.iter().enumerate() {
        let Some(outcome) = &call.outcome else {
            let mut route = call.route(world);
            route.sort_unstable();
            route.dedup();
            route.into_iter().for_each(|cell| histories[world.index_of(cell)].unfinished += 1);
            continue;
        };
        for (index, step) in outcome.steps.iter().enumerate() {
            let message = Message { call, outcome, index, position, seq: step.seq };
            histories[world.index_of(step.cell)].messages.push(message);
        }
    }
    for read in &record.reads {
        if let Some(answer) = &read.answer {
            histories[world.index_of(read.cell(world))].sightings.push(Sighting::Read(read, answer));
        }
    }
    for last in &record.finals {
        histories[world.index_of(last.cell(world))].sightings.push(Sighting::Final(last));
    }
    histories.par_iter_mut().for_each(|history| {
        history.messages.sort_by_key(|message| message.seq);
        history.sightings.sort_by_cached_key(|sighting| (sighting.at().seq, sighting.at().time));
    });
    histories
}

pub(crate) fn check(record: &Record, histories: &[History], findings: &Findings) {
    let world = &record.run.world;
    histories.par_iter().with_max_len(16).for_each(|history| {
        history.check_order(findings);
        history.check_heights(world.subnet_of(history.cell), findings);
        let known_seq = history.check_seqs(findings);
        let rows = Rows::new(history.cell, record.run.live_rows);
        match history.cell {
            Cell::Section(_) => history.replay(Section::new(world), rows, known_seq, findings),
            Cell::Wallet(_) => history.replay(Wallet::new(world), rows, known_seq, findings),
        }
    });
}

impl History<'_> {
    /// P4: every `seq` belongs to one step of one call. Returns the last up to which that is so.
    fn check_seqs(&self, findings: &Findings) -> u64 {
        let Self { cell, unfinished, .. } = self;
        let gap = |after: u64, until: u64| {
            broken!(
                findings,
                ExactlyOnce,
                "{cell} ran messages {} to {until}, which no outcome accounts for \
                 ({unfinished} calls that need it have no outcome)",
                after + 1
            );
        };
        let mut seq = self.laid_out_seq;
        for (i, message) in self.messages.iter().enumerate() {
            if message.seq <= seq {
                match i.checked_sub(1) {
                    Some(i) => broken!(findings, Saved, "{message} took the place of {}", self.messages[i]),
                    None => broken!(findings, Saved, "{message} took the place of the world's layout"),
                }
                return message.seq.saturating_sub(1);
            }
            if message.seq - seq > 1 {
                gap(seq, message.seq - 1);
                return seq;
            }
            seq = message.seq;
        }
        if let Some(last) = self.sightings.last().filter(|last| last.at().seq > seq) {
            gap(seq, last.at().seq);
        }
        seq
    }

    /// P5 and P8: heights rise with `seq`, and so does each sender's own `seq`.
    fn check_order(&self, findings: &Findings) {
        for pair in self.messages.windows(2).filter(|pair| pair[1].step().height < pair[0].step().height) {
            broken!(findings, OneOrder, "{} follows {}", pair[1], pair[0]);
        }
        let mut latest_from: HashMap<Cell, (u64, &Message)> = HashMap::new();
        for message in self.messages.iter().filter(|message| message.index > 0) {
            let sender = message.outcome.steps[message.index - 1];
            if let Some((sent_at, earlier)) = latest_from.insert(sender.cell, (sender.seq, message))
                && sender.seq < sent_at
            {
                broken!(
                    findings,
                    PairOrder,
                    "{earlier} overtook {message}, which {} sent first",
                    sender.cell
                );
            }
        }
    }

    /// P1 and P12: a read at a height counts exactly the messages that ran up to that height.
    fn check_heights(&self, subnet: u16, findings: &Findings) {
        let cell = self.cell;
        let mut counted = 0;
        for sighting in &self.sightings {
            let at = sighting.at();
            while self.messages.get(counted).is_some_and(|message| message.seq <= at.seq) {
                counted += 1;
            }
            if at.subnet != subnet || at.seq < self.laid_out_seq {
                broken!(
                    findings,
                    TrueReads,
                    "{sighting}, subnet {}, is not of {cell} as laid out",
                    at.subnet
                );
            }
            if let Some(last) = self.messages[..counted].last().filter(|last| last.step().height > at.height)
            {
                broken!(findings, TrueReads, "{sighting} already counts {last}");
            }
            if let Some(next) = self.messages.get(counted)
                && (next.step().height <= at.height || matches!(sighting, Sighting::Final(_)))
            {
                broken!(findings, Saved, "{sighting} lacks {next}");
            }
        }
    }

    /// Past `known_seq` the cell's state is anyone's guess, and the record has failed already.
    fn replay(&self, mut model: impl Model, mut rows: Rows, known_seq: u64, findings: &Findings) {
        let cell = self.cell;
        let mut messages = self.messages.iter().take_while(|message| message.seq <= known_seq).peekable();
        let mut sightings = self.sightings.iter().take_while(|s| s.at().seq <= known_seq).peekable();
        loop {
            let next_seq = messages.peek().map_or(u64::MAX, |message| message.seq);
            while let Some(sighting) = sightings.next_if(|sighting| sighting.at().seq < next_seq) {
                let (promise, result) = match *sighting {
                    Sighting::Read(read, answer) => (Promise::TrueReads, model.read(read.user, answer)),
                    Sighting::Final(Final::Rows { rows: shown, .. }) => {
                        (Promise::FinalState, rows.read_final(shown))
                    }
                    Sighting::Final(last) => (Promise::FinalState, model.read_final(last)),
                };
                if let Err(why) = result {
                    findings.add(promise, format!("{cell}: {sighting} {why}"));
                }
            }
            let Some(message) = messages.next() else { break };
            if message.index == 0 {
                rows.rewrite(message.call, &message.outcome.verdict);
            }
            if let Err(Breach(promise, why)) = model.run(message) {
                findings.add(promise, format!("{message}: {why}"));
            }
        }
        let is_replayed = self.sightings.last().is_none_or(|last| last.at().seq <= known_seq);
        if let Some(row) = rows.first_unread().filter(|_| is_replayed) {
            broken!(findings, WholeRecord, "row {row} of {cell} was rewritten, and has no final read");
        }
    }
}
