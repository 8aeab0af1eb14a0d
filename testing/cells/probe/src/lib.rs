//! A cell that does whatever a test tells it to, good or bad.
//!
//! Its main handler, `run`, takes a script of [`Op`]s. Scripts can send scripts to other probes, now, later
//! or once an answer comes, so a test can set up any pattern of calls.

#![no_std]

use core::hint::black_box;

use tess_cell::prelude::*;
use tess_cell::{decode, encode};

/// What `Op::Add` and `add` add to.
#[stored]
pub const COUNT: Value<u64> = Value::new("count");

/// Every `Op::Note` and every answer, in the order they ran, from 0.
#[stored]
pub const RECORDS: Map<u64, Record> = Map::new("records");

#[stored]
pub const RECORD_COUNT: Value<u64> = Value::new("record_count");

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Record {
    pub tag: u64,
    pub from: Caller,
    pub seq: u64,
    pub time_us: u64,
    pub event: Event,
}

#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    Noted,
    Replied(Vec<u8>),
    Refused(Vec<u8>),
    Failed(Failure),
}

/// A call to any handler of any cell. Its answer is recorded under `tag`, and then `then` is run.
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub to: CellId,
    pub method: String,
    pub args: Vec<u8>,
    pub tag: u64,
    /// An encoded script. If it is empty, the answer handler ends as the callee did.
    pub then: Vec<u8>,
}

impl Message {
    pub fn new(to: CellId, method: &str, args: Vec<u8>, tag: u64) -> Self {
        Self { to, method: method.into(), args, tag, then: Vec::new() }
    }

    /// Has another probe run a script.
    pub fn run(to: CellId, ops: &[Op], tag: u64) -> Self {
        Self::new(to, "run", script(ops), tag)
    }

    pub fn then(self, ops: &[Op]) -> Self {
        Self { then: script(ops), ..self }
    }

    fn call(&self) -> Call<'_, Raw, Raw> {
        Call::new(self.to, &self.method, &Raw(self.args.clone()))
    }
}

/// A script's reply is the output of its last op, which is empty unless it says otherwise here.
#[data]
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Op {
    Put(Vec<u8>, Vec<u8>),
    /// Gives an `Option<Vec<u8>>`.
    Get(Vec<u8>),
    Delete(Vec<u8>),
    /// Gives a `Vec<(Vec<u8>, Vec<u8>)>`.
    Range {
        from: Vec<u8>,
        limit: u32,
    },
    /// Gives the new count.
    Add(u64),
    Note(u64),
    /// Gives `(id, caller, owner, time_us, height, seq)`.
    Inspect,
    Log(String),
    /// Writes that many values of that size, under keys not used before.
    Fill {
        values: u32,
        bytes: u32,
    },
    /// Uses about this much gas.
    Burn(u64),
    Spin,
    Recurse(u32),
    Trap,
    Panic(String),
    /// Allocates this many bytes, and writes to them.
    Allocate(u32),
    /// Gives a `bool`.
    HasRoom(u16),
    /// Ends as busy if there is no room.
    Send(Message),
    /// Sends up to that many copies, with rising tags, until there is no room. Gives how many, as a `u32`.
    Flood(Message, u32),
    /// Has the encoded script run at that time.
    SetTimer {
        at_us: u64,
        script: Vec<u8>,
    },
    /// Asks for randomness and records it under this tag.
    Random(u64),
    Forward(Message),
    Reply(Vec<u8>),
    Refuse(Vec<u8>),
    CommitThenRefuse(Vec<u8>),
    Busy,
    /// Changes that many values of that size, going round 256 keys.
    Rewrite {
        values: u8,
        bytes: u32,
    },
}

/// The arguments of `run`. `init` and `upgrade` take the same, or nothing.
pub fn script(ops: &[Op]) -> Vec<u8> {
    encode(&ops)
}

#[init]
fn init(script: Raw) -> Step<Raw, Raw> {
    run_encoded(&script.0)
}

#[upgrade]
fn on_every_upgrade(script: Raw) -> Step<Raw, Raw> {
    run_encoded(&script.0)
}

#[timer]
fn wake(script: Vec<u8>) -> Step<Raw, Raw> {
    run_encoded(&script)
}

#[call]
fn run(ops: Vec<Op>) -> Step<Raw, Raw> {
    ops.into_iter().try_fold(Raw::default(), |_, op| apply(op))
}

#[call]
fn add(n: u64) -> u64 {
    let count = COUNT.get().unwrap_or(0) + n;
    COUNT.set(&count);
    count
}

/// Two reads and two writes: the shape of a typical call.
#[call]
fn note(tag: u64) -> u64 {
    black_box(COUNT.get());
    record(tag, Event::Noted)
}

/// Adds one and has `peer` do the same back, `hops` more times. With `u64::MAX` that is for ever.
#[call]
fn ping(peer: CellId, hops: u64) -> Step<()> {
    add(1);
    if hops > 0 {
        ping::call(peer, &cell::id(), &(hops - 1)).send().map_err(|Busy| Stop::Busy)?;
    }
    Ok(())
}

#[answer]
fn answered(tag: u64, then: Vec<u8>, answer: Answer<Raw, Raw>) -> Step<Raw, Raw> {
    let (event, ending) = match answer {
        Answer::Reply(reply) => (Event::Replied(reply.0.clone()), Ok(reply)),
        Answer::Refused(refusal) => (Event::Refused(refusal.0.clone()), Err(refusal)),
        Answer::Failed(failure) => (Event::Failed(failure), Err(Raw(encode(&failure)))),
    };
    record(tag, event);
    if then.is_empty() { ending.map_err(Stop::CommitThenRefuse) } else { run_encoded(&then) }
}

#[answer]
fn drawn(tag: u64, answer: Answer<[u8; 32]>) {
    match answer {
        Answer::Reply(bytes) => record(tag, Event::Replied(bytes.to_vec())),
        Answer::Failed(failure) => record(tag, Event::Failed(failure)),
    };
}

fn run_encoded(script: &[u8]) -> Step<Raw, Raw> {
    run(if script.is_empty() { Vec::new() } else { decode(script).expect("not a script") })
}

fn apply(op: Op) -> Step<Raw, Raw> {
    let mut output = Vec::new();
    match op {
        Op::Put(key, value) => store::put(&key, &value),
        Op::Get(key) => output = encode(&store::get(&key)),
        Op::Delete(key) => store::delete(&key),
        Op::Range { from, limit } => {
            output = encode(&store::range_from(&from).take(limit as usize).collect::<Vec<_>>());
        }
        Op::Add(n) => output = encode(&add(n)),
        Op::Note(tag) => _ = record(tag, Event::Noted),
        Op::Inspect => {
            output = encode(&(
                cell::id(),
                cell::caller(),
                cell::owner(),
                cell::time_us(),
                cell::height(),
                cell::seq(),
            ));
        }
        Op::Log(text) => cell::log(&text),
        Op::Fill { values, bytes } => {
            let value = vec![0xf1; bytes as usize];
            (0..values).for_each(|index| store::put(&encode(&(*b"fill/", cell::seq(), index)), &value));
        }
        Op::Rewrite { values, bytes } => {
            let mut value = encode(&cell::seq());
            value.resize(bytes as usize, 0xf1);
            let key = |index| (cell::seq() as u8).wrapping_mul(values).wrapping_add(index);
            (0..values).for_each(|index| store::put(&encode(&(*b"rewritten/", key(index))), &value));
        }
        Op::Burn(gas) => burn(gas),
        Op::Spin => loop {
            burn(u64::MAX);
        },
        Op::Recurse(depth) => _ = black_box(recurse(depth)),
        Op::Trap => trap(),
        Op::Panic(text) => panic!("{text}"),
        Op::Allocate(bytes) => _ = black_box(vec![0xa1u8; bytes as usize]),
        Op::HasRoom(subnet) => output = encode(&cell::has_room(subnet)),
        Op::Send(message) => send(&message, 0).map_err(|Busy| Stop::Busy)?,
        Op::Flood(message, copies) => {
            let sent = (0..copies).take_while(|copy| send(&message, (*copy).into()).is_ok()).count();
            output = encode(&(sent as u32));
        }
        Op::SetTimer { at_us, script } => wake::at(at_us, &script),
        Op::Random(tag) => tess_cell::random().send_then(drawn::with(&tag)).map_err(|Busy| Stop::Busy)?,
        Op::Forward(message) => return message.call().forward(answered::with(&message.tag, &message.then)),
        Op::Reply(bytes) => output = bytes,
        Op::Refuse(bytes) => return Err(Stop::Refuse(Raw(bytes))),
        Op::CommitThenRefuse(bytes) => return Err(Stop::CommitThenRefuse(Raw(bytes))),
        Op::Busy => return Err(Stop::Busy),
    }
    Ok(Raw(output))
}

fn send(message: &Message, copy: u64) -> Result<(), Busy> {
    message.call().send_then(answered::with(&(message.tag + copy), &message.then))
}

fn record(tag: u64, event: Event) -> u64 {
    let index = RECORD_COUNT.get().unwrap_or(0);
    RECORDS.insert(
        &index,
        &Record { tag, from: cell::caller(), seq: cell::seq(), time_us: cell::time_us(), event },
    );
    RECORD_COUNT.set(&(index + 1));
    index
}

/// A chain of dependent divisions: about as slow as that much gas can be.
fn burn(gas: u64) {
    const GAS_A_TURN: u64 = 21;
    let mut value = black_box(u64::MAX);
    for _ in 0..gas / GAS_A_TURN {
        value = !(u64::MAX / (value | 1));
    }
    black_box(value);
}

/// Keeps nothing on the stack in linear memory, so only the sandbox's own count can stop it.
#[inline(never)]
fn recurse(depth: u32) -> u32 {
    if depth == 0 { 1 } else { depth / recurse(depth - 1).max(1) }
}

fn trap() {
    #[cfg(target_arch = "wasm32")]
    core::arch::wasm32::unreachable();
}
