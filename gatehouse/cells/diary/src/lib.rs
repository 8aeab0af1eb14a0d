//! A cell that writes a line for every message that it runs. Each line bears the tag of the errand that caused it,
//! so the diaries show from outside whether anything was lost, repeated or reordered.

#![no_std]

use core::hint::black_box;

use tess_cell::prelude::*;

/// The last byte is the module's *edition*. To make a new module, find these bytes in the old one and change it.
pub static IMPRINT: [u8; 16] = *b"diary, edition \0";

#[stored]
pub const LINES: Map<u64, Line> = Map::new("lines");
#[stored]
const LINE_COUNT: Value<u64> = Value::new("line_count");
#[stored]
const LUMBER: Map<u64, Raw> = Map::new("lumber");

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Line {
    pub tag: u64,
    pub note: Note,
    pub caller: Caller,
    pub seq: u64,
    pub height: u64,
    pub time_us: u64,
    pub edition: u8,
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Note {
    Ran,
    /// A timer, for this time.
    Set(u64),
    Woke,
    Visited,
    Welcomed,
    Rebuffed,
    Drew([u8; 32]),
    Upgraded,
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Errand {
    /// Visits that diary, and replies without waiting for it.
    Send(CellId),
    /// Visits that diary, and replies once it has answered.
    Forward(CellId),
    /// Visits that diary, which panics.
    Upset(CellId),
    /// Visits that diary when block time next reaches a multiple of so many microseconds.
    Wake(CellId, u64),
    Draw,
    /// So many bytes.
    Store(u32),
    /// About so much gas.
    Burn(u64),
    /// Writes, sets a timer and visits that diary, and then ends in a way that must undo all three.
    Spoil(CellId, Ending),
}

#[data]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ending {
    Refuse,
    Panic,
    Spin,
}

#[call]
fn run(tag: u64, errand: Errand) -> Step<(), ()> {
    let no_room = |Busy| Stop::Busy;
    let next = |period_us| (cell::time_us() + 1).next_multiple_of(period_us);
    write(tag, if let Errand::Wake(_, period_us) = errand { Note::Set(next(period_us)) } else { Note::Ran });
    match errand {
        Errand::Send(to) => set_out(tag, to, false).map_err(no_room)?,
        Errand::Upset(to) => set_out(tag, to, true).map_err(no_room)?,
        Errand::Forward(to) => return visit::call(to, &tag, &false).forward(answered::with(&tag)),
        Errand::Wake(to, period_us) => wake::at(next(period_us), &tag, &to),
        Errand::Draw => tess_cell::random().send_then(drew::with(&tag)).map_err(no_room)?,
        Errand::Store(bytes) => LUMBER.insert(&tag, &Raw(vec![0xd1; bytes as usize])),
        Errand::Burn(gas) => burn(gas),
        Errand::Spoil(to, ending) => {
            wake::at(cell::time_us() + 1, &tag, &to);
            set_out(tag, to, false).map_err(no_room)?;
            match ending {
                Ending::Refuse => return Err(Stop::Refuse(())),
                Ending::Panic => panic!("as asked"),
                Ending::Spin => burn(u64::MAX),
            }
        }
    }
    Ok(())
}

#[timer]
fn wake(tag: u64, to: CellId) -> Step<()> {
    write(tag, Note::Woke);
    set_out(tag, to, false).map_err(|Busy| Stop::Busy)
}

#[call]
fn visit(tag: u64, upsets: bool) -> u64 {
    write(tag, Note::Visited);
    assert!(!upsets);
    tag
}

#[answer]
fn answered(tag: u64, answer: Answer<u64>) -> Step<(), ()> {
    write(tag, if answer == Answer::Reply(tag) { Note::Welcomed } else { Note::Rebuffed });
    Ok(())
}

#[answer]
fn drew(tag: u64, answer: Answer<[u8; 32]>) {
    write(tag, if let Answer::Reply(bytes) = answer { Note::Drew(bytes) } else { Note::Rebuffed });
}

#[upgrade]
fn on_every_upgrade(tag: u64, refuses: bool) -> Result<(), ()> {
    write(tag, Note::Upgraded);
    if refuses { Err(()) } else { Ok(()) }
}

fn set_out(tag: u64, to: CellId, upsets: bool) -> Result<(), Busy> {
    visit::call(to, &tag, &upsets).send_then(answered::with(&tag))
}

fn write(tag: u64, note: Note) {
    let (caller, seq, height, time_us) = (cell::caller(), cell::seq(), cell::height(), cell::time_us());
    let (index, edition) = (LINE_COUNT.get().unwrap_or(0), black_box(&IMPRINT)[15]);
    LINES.insert(&index, &Line { tag, note, caller, seq, height, time_us, edition });
    LINE_COUNT.set(&(index + 1));
}

/// A chain of dependent divisions, at about 21 gas each.
fn burn(gas: u64) {
    black_box((0..gas / 21).fold(black_box(u64::MAX), |value, _| !(u64::MAX / (value | 1))));
}
