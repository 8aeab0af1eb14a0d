//! What clients are told, and for how long it is kept.
//!
//! **`outcomes.chunks`.** A block's outcomes lie in chunks of about 1 KiB, in the order of their calls. One
//! that was early or on trial comes last in the block that accepted it.
//!
//! **`outcomes.maker`.** Each chunk begins with its block's maker and that node's incarnation. Whoever keeps
//! those can ask later whether a restore has lost the block, whatever the clocks said.
//!
//! **`outcomes.pruned`.** Outcomes last 90 s of running time. A subnet that cannot certify makes only empty
//! blocks (`making.room`), so none is pruned uncertified. A block with large outcomes also lists their ids
//! and places, so that a starting replica need not read the replies.
//!
//! **`outcomes.bytes`.** Outcomes count against no quota (see journal/outcome-bytes.md). Instead a block
//! starts no more turns once its replies have 64 MiB for each second of running time that it adds. That limit
//! is at least 16 KiB, and at most 2 MiB. So a state holds under 6 GiB of replies, which tenants share as
//! they do gas.

use std::time::Duration;

use borsh::BorshSerialize;
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::limits::{
    BLOCK_REPLY_BYTES_MAX, BLOCK_REPLY_BYTES_MIN, OUTCOME_CHUNK_BYTES, OUTCOME_LIFETIME, REPLY_BYTES_PER_S,
};
use tess_protocol::{
    Block, CallId, Height, Incarnation, Outcome, OutcomeChunk, Provenance, Time, Verdict, encode,
};
use tess_state::{State, VALUE_BYTES_MAX};

use crate::layout::{self, Rows, number_of, numbered};
use crate::message::Receipt;
use crate::prefetch::{prefetch_bytes, prefetch_value};
use crate::{BlockContext, Message};

/// A call's id, its chunk and whether its verdict is the last.
const LISTED_BYTES: usize = 37;
/// A block's outcomes are listed apart if they take over this many times as much as the list would.
const UNLISTED_FACTOR: usize = 4;

/// Outcomes that fall due within this much of each other are pruned together.
const PRUNING_STEP: Duration = Duration::from_millis(250);

/// How many places ahead a reply is asked for. Its outcome is asked for twice as far ahead.
const LOOKAHEAD: usize = 8;
const NO_OUTCOME: u32 = u32::MAX;

/// One block's outcomes.
pub(crate) struct Outcomes {
    /// The number of this block's first call.
    first: u64,
    /// With their places, in the order in which the calls were accepted. A last verdict replaces `Accepted` (rule `outcomes.one`).
    new: Vec<(u32, Outcome)>,
    /// An index into those, or [`NO_OUTCOME`], for each of the block's calls, and then for each that it accepts out of turn.
    places: Vec<u32>,
    /// Last verdicts on calls that earlier blocks accepted, with their numbers.
    late: Vec<(u64, Outcome)>,
    /// How many more bytes of replies it may have (rule `outcomes.bytes`).
    reply_room: u64,
    provenance: Option<Provenance>,
}

/// Rule `outcomes.maker`. An epoch's first block follows from its parent alone, and has that one's maker.
pub(crate) fn provenance(state: &mut State, block: &Block) -> Option<Provenance> {
    let made = Incarnation::of(block).or_else(|| state.read(&keys::latest_incarnation(block.maker)))?;
    Some(Provenance::new(block.maker, made))
}

impl Outcomes {
    /// `step` is what the block adds to the running time.
    pub(crate) fn after(first: u64, step: Duration, provenance: Option<Provenance>) -> Self {
        let reply_room = (step.as_micros() as u64 * REPLY_BYTES_PER_S / 1_000_000)
            .clamp(BLOCK_REPLY_BYTES_MIN, BLOCK_REPLY_BYTES_MAX);
        Self { first, new: Vec::new(), places: Vec::new(), late: Vec::new(), reply_room, provenance }
    }

    pub(super) fn reserve(&mut self, calls: usize) {
        self.places.resize(calls, NO_OUTCOME);
        self.new.reserve(calls);
    }

    /// For a group that has that many of the calls. It takes one of so many parts of the room for replies.
    pub(crate) fn lend(&mut self, parts: u64, calls: usize) -> Self {
        let reply_room = self.reply_room / parts;
        self.reply_room -= reply_room;
        let (new, places) = (Vec::with_capacity(calls), vec![NO_OUTCOME; self.places.len()]);
        Self { first: self.first, new, places, late: Vec::new(), reply_room, provenance: None }
    }

    pub(crate) fn join(&mut self, Self { mut new, mut late, reply_room, .. }: Self) {
        for ((place, _), index) in new.iter().zip(self.new.len() as u32..) {
            self.places[*place as usize] = index;
        }
        self.new.append(&mut new);
        self.late.append(&mut late);
        self.reply_room += reply_room;
    }

    /// A call that was early, or on trial, has no position.
    pub(crate) fn accept(&mut self, position: Option<u32>, call: CallId, seq: u64) -> Receipt {
        let place = position.unwrap_or(self.places.len() as u32);
        self.places.extend(position.is_none().then_some(NO_OUTCOME));
        self.places[place as usize] = self.new.len() as u32;
        self.new.push((place, Outcome { call, seq, verdict: Verdict::Accepted }));
        Receipt::new(call, self.first + u64::from(place))
    }

    pub(crate) fn note_progress(&mut self, receipt: Receipt, seq: u64) {
        if let Some(outcome) = self.new_outcome(receipt) {
            outcome.seq = seq;
        }
    }

    pub(crate) fn conclude(&mut self, receipt: Receipt, seq: u64, verdict: Verdict) {
        self.reply_room = self.reply_room.saturating_sub(verdict.chosen_bytes() as u64);
        let last = Outcome { call: receipt.call, seq, verdict };
        match self.new_outcome(receipt) {
            Some(outcome) => *outcome = last,
            None => self.late.push((receipt.number(), last)),
        }
    }

    /// A subnet that was restored gives numbers out again, and may still get the answer to a call that it has lost (rule `slices.stamps`).
    fn new_outcome(&mut self, receipt: Receipt) -> Option<&mut Outcome> {
        let index = self.index_of(receipt)?;
        self.new.get_mut(index).map(|(_, outcome)| outcome).filter(|it| it.call == receipt.call)
    }

    fn index_of(&self, receipt: Receipt) -> Option<usize> {
        Some(*self.places.get(usize::try_from(receipt.number().checked_sub(self.first)?).ok()?)? as usize)
    }

    /// Asks for the outcome that the message may conclude.
    pub(crate) fn prefetch_for(&self, message: &Message) {
        let index = message.return_stack.client.and_then(|receipt| self.index_of(receipt));
        index.and_then(|index| self.new.get(index)).into_iter().for_each(prefetch_value);
    }
}

impl BlockContext {
    /// Rule `outcomes.bytes`. Whether the block may start another turn.
    pub fn has_room_for_replies(&self) -> bool {
        self.outcomes.reply_room > 0
    }

    /// Rule `outcomes.chunks`. In their blocks' order, calls that came through one replica lie side by side.
    pub(crate) fn close_outcomes(&mut self) -> Vec<(CallId, u32, bool)> {
        let Outcomes { new, places, late, provenance, .. } = &mut self.outcomes;
        self.router.counters.calls_numbered += places.len() as u64;
        late.sort_unstable_by_key(|(number, _)| *number);
        let mut index = Vec::with_capacity(new.len() + late.len());
        let at = |place: usize| Some(&new.get(*places.get(place)? as usize)?.1);
        let new = (0..places.len()).filter_map(|place| {
            at(place + 2 * LOOKAHEAD).into_iter().for_each(prefetch_value);
            if let Some(Verdict::Replied(bytes) | Verdict::Refused(bytes)) =
                at(place + LOOKAHEAD).map(|it| &it.verdict)
            {
                prefetch_bytes(bytes);
            }
            at(place)
        });
        let mut outcomes = late.iter().map(|(_, outcome)| outcome).chain(new).peekable();
        let mut chunks_bytes = 0;
        let (mut chunk, mut bytes) = (0, Vec::new());
        let empty = encode(&OutcomeChunk {
            time: self.router.counters.time,
            provenance: *provenance,
            outcomes: Vec::new(),
        });

        while outcomes.peek().is_some() {
            // An `OutcomeChunk`, encoded as it fills.
            bytes.clone_from(&empty);
            let mut count = u32::from(provenance.is_some());
            while let Some(outcome) = outcomes.next_if(|_| bytes.len() < OUTCOME_CHUNK_BYTES) {
                append(outcome, &mut bytes);
                index.push((outcome.call, chunk, outcome.verdict != Verdict::Accepted));
                count += 1;
            }
            bytes[size_of::<Time>()..][..size_of::<u32>()].copy_from_slice(&count.to_le_bytes());
            self.state.put(&keys::outcome_chunk(self.height, chunk), &bytes);
            (chunk, chunks_bytes) = (chunk + 1, chunks_bytes + bytes.len());
        }
        // Rule `outcomes.pruned`. A replica that starts must know every outcome's place, and has no time to read gigabytes
        // of replies for that.
        let list_bytes = LISTED_BYTES * (index.len() + 1);
        if chunks_bytes > OUTCOME_CHUNK_BYTES + UNLISTED_FACTOR * list_bytes && list_bytes <= VALUE_BYTES_MAX
        {
            self.state.write(&numbered(layout::outcome_lists(), self.height.0), &index);
        }

        if chunk > 0 {
            let due = (self.router.counters.running + OUTCOME_LIFETIME).0;
            let due = due.next_multiple_of(PRUNING_STEP.as_micros() as u64);
            self.state.write(&numbered(layout::outcome_marks(), due), &self.height);
        }
        self.prune_outcomes();
        index
    }

    /// Rule `outcomes.pruned`. A mark says: at this running time, the outcomes up to that height may go.
    fn prune_outcomes(&mut self) {
        while let Some((mark, height)) = self.state.first::<Height>(layout::outcome_marks())
            && Time(number_of(&mark)) <= self.router.counters.running
        {
            self.state.delete_range(&keys::outcomes(), &keys::outcome_chunk(height.next(), 0));
            self.state
                .delete_range(&layout::outcome_lists(), &numbered(layout::outcome_lists(), height.next().0));
            self.state.delete(&mark);
            self.router.counters.outcomes_from = height.next();
        }
    }
}

pub(crate) fn append(value: &impl BorshSerialize, bytes: &mut Vec<u8>) {
    value.serialize(bytes).expect("writing to memory cannot fail");
}

/// Shows every outcome in the working state, oldest first: its call, height and chunk, and whether it is the last.
pub fn visit_outcomes(state: &mut State, mut visit: impl FnMut(CallId, Height, u32, bool)) {
    let mut lists = Vec::new();
    state.read_all(layout::outcome_lists(), |key, list: Vec<(CallId, u32, bool)>| {
        lists.push((Height(number_of(key)), list))
    });
    let KeyRange { mut start, end, .. } = KeyRange::under(keys::outcomes());
    for (height, list) in lists {
        visit_chunks(state, &start, &keys::outcome_chunk(height, 0), &mut visit);
        list.into_iter().for_each(|(call, chunk, is_last)| visit(call, height, chunk, is_last));
        start = keys::outcome_chunk(height.next(), 0);
    }
    visit_chunks(state, &start, &end, &mut visit);
}

fn visit_chunks(
    state: &mut State,
    start: &[u8],
    end: &[u8],
    visit: &mut impl FnMut(CallId, Height, u32, bool),
) {
    state.scan(start, end, |key, value| {
        if let Some((height, chunk)) = keys::parse_outcome_chunk(key) {
            let OutcomeChunk { outcomes, .. } = layout::decode_row(value);
            outcomes
                .into_iter()
                .for_each(|it| visit(it.call, height, chunk, it.verdict != Verdict::Accepted));
        }
        true
    });
}
