//! Runs each cell's messages and reads, in order of `seq`, through that cell's model.

use std::collections::HashMap;
use std::rc::Rc;

use anyhow::Result;

use crate::Promise;
use crate::causality::Sequence;
use crate::findings::{Findings, broken};
use crate::history::{Fact, Message, Sighting};
use crate::record::{Answer, Cell, Final, Run, Verdict};
use crate::rows::Rows;
use crate::section::Section;
use crate::spill::Spill;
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

/// Replays the cells of one shard. Returns the order in which each ran its messages.
pub(crate) fn check(
    run: &Run,
    mut facts: impl Iterator<Item = Result<(Cell, Fact)>>,
    spill: &Spill,
    findings: &Findings,
) -> Result<Vec<(Cell, Sequence)>> {
    let (mut sequences, mut next) = (Vec::new(), facts.next().transpose()?);
    while let Some((cell, _)) = next {
        let (mut replay, mut sequence) = (Replay::new(cell, run, findings), Sequence::default());
        while let Some((_, fact)) = next.take_if(|(its, _)| *its == cell) {
            match fact {
                Fact::Unfinished => replay.unfinished += 1,
                Fact::Message(message) => {
                    sequence.push(&message, spill)?;
                    replay.run(Rc::new(message));
                }
                Fact::Sighting(sighting) => replay.read(sighting),
            }
            next = facts.next().transpose()?;
        }
        replay.finish();
        sequence.flush(spill)?;
        sequences.push((cell, sequence));
    }
    Ok(sequences)
}

/// One cell, part of the way through its history.
struct Replay<'a> {
    cell: Cell,
    subnet: u16,
    laid_out_seq: u64,
    findings: &'a Findings,
    model: Box<dyn Model + 'a>,
    rows: Rows,
    /// The `seq` that the model has reached. After a gap or a repeat it is `None`: the cell's state is then anyone's guess, and the
    /// record has failed already.
    known_seq: Option<u64>,
    /// The highest `seq` that any read has shown.
    read_seq: u64,
    unfinished: usize,
    latest: Option<Rc<Message>>,
    /// The latest message from each other cell, with the `seq` at which that cell sent it.
    latest_from: HashMap<Cell, (u64, Rc<Message>)>,
    /// Of the reads since the latest message, a final one, or else the highest. If the next message is missing from any, it is from this.
    highest_read: Option<Sighting>,
}

impl<'a> Replay<'a> {
    fn new(cell: Cell, run: &'a Run, findings: &'a Findings) -> Self {
        let (model, laid_out_seq): (Box<dyn Model>, _) = match cell {
            Cell::Section(number) => (Box::new(Section::new(&run.world)), run.section_seq[number as usize]),
            Cell::Wallet(number) => (Box::new(Wallet::new(&run.world)), run.wallet_seq[number as usize]),
        };
        Self {
            cell,
            subnet: run.world.subnet_of(cell),
            laid_out_seq,
            findings,
            model,
            rows: Rows::new(cell, run.live_rows),
            known_seq: Some(laid_out_seq),
            read_seq: 0,
            unfinished: 0,
            latest: None,
            latest_from: HashMap::new(),
            highest_read: None,
        }
    }

    fn run(&mut self, message: Rc<Message>) {
        self.check_order(&message);
        self.known_seq = self.known_seq.filter(|seq| self.check_follows(*seq, &message)).map(|seq| seq + 1);
        // P1: a read at a height counts all the messages that ran up to that height.
        if let Some(sighting) = self.highest_read.take()
            && (message.step().height <= sighting.at().height || matches!(sighting, Sighting::Final(_)))
        {
            broken!(self.findings, Saved, "{sighting} lacks {message}");
        }
        if self.known_seq.is_some() {
            if message.index == 0 {
                self.rows.rewrite(&message.call, message.verdict());
            }
            if let Err(Breach(promise, why)) = self.model.run(&message) {
                self.findings.add(promise, format!("{message}: {why}"));
            }
        }
        self.latest = Some(message);
    }

    /// P4: every `seq` belongs to one step of one call. Returns whether the message is the one after `seq`.
    fn check_follows(&self, seq: u64, message: &Message) -> bool {
        match (message.step().seq.saturating_sub(seq), &self.latest) {
            (1, _) => return true,
            (0, Some(latest)) => broken!(self.findings, Saved, "{message} took the place of {latest}"),
            (0, None) => broken!(self.findings, Saved, "{message} took the place of the world's layout"),
            _ => self.report_gap(seq, message.step().seq - 1),
        }
        false
    }

    /// P5 and P8: heights rise with `seq`, and so does each sender's own `seq`.
    fn check_order(&mut self, message: &Rc<Message>) {
        if let Some(latest) =
            self.latest.as_ref().filter(|latest| message.step().height < latest.step().height)
        {
            broken!(self.findings, OneOrder, "{message} follows {latest}");
        }
        if let Some(sender) = message.call.steps()[..message.index].last()
            && let Some((sent_at, earlier)) =
                self.latest_from.insert(sender.cell, (sender.seq, message.clone()))
            && sender.seq < sent_at
        {
            broken!(
                self.findings,
                PairOrder,
                "{earlier} overtook {message}, which {} sent first",
                sender.cell
            );
        }
    }

    /// P12: a read counts no message from above its height, and shows what the model has.
    fn read(&mut self, sighting: Sighting) {
        let (cell, at) = (self.cell, *sighting.at());
        if at.subnet != self.subnet || at.seq < self.laid_out_seq {
            broken!(
                self.findings,
                TrueReads,
                "{sighting}, subnet {}, is not of {cell} as laid out",
                at.subnet
            );
        }
        if let Some(latest) = self.latest.as_ref().filter(|latest| latest.step().height > at.height) {
            broken!(self.findings, TrueReads, "{sighting} already counts {latest}");
        }
        if self.known_seq >= Some(at.seq) {
            let (promise, result) = match &sighting {
                Sighting::Read { user, answer, .. } => (Promise::TrueReads, self.model.read(*user, answer)),
                Sighting::Final(Final::Rows { rows, .. }) => {
                    (Promise::FinalState, self.rows.read_final(rows))
                }
                Sighting::Final(last) => (Promise::FinalState, self.model.read_final(last)),
            };
            if let Err(why) = result {
                self.findings.add(promise, format!("{cell}: {sighting} {why}"));
            }
        }
        self.read_seq = at.seq;
        let reads = self.highest_read.take().into_iter().chain([sighting]);
        self.highest_read = reads.max_by_key(|read| (matches!(read, Sighting::Final(_)), read.at().height));
    }

    fn finish(self) {
        let Some(seq) = self.known_seq else { return };
        if self.read_seq > seq {
            self.report_gap(seq, self.read_seq);
        } else if let Some(row) = self.rows.first_unread() {
            broken!(
                self.findings,
                WholeRecord,
                "row {row} of {} was rewritten, and has no final read",
                self.cell
            );
        }
    }

    fn report_gap(&self, after: u64, until: u64) {
        let Self { cell, unfinished, .. } = self;
        broken!(
            self.findings,
            ExactlyOnce,
            "{cell} ran messages {} to {until}, which no outcome accounts for ({unfinished} calls that need it have no outcome)",
            after + 1
        );
    }
}
