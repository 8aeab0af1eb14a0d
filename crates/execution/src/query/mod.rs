//! Runs a cell's `#[query]` outside any replica, over some rows of one height. `docs/build/queries.md` has the rules.
//!
//! A run that needs a row which is not at hand goes on with a guess, so that it finds as many such rows as it can. Its
//! ending is then thrown away. Whoever can fetch those rows does so, and runs it again.

mod rows;

use std::sync::Mutex;

use tess_crypto::{Hash, PublicKey};
use tess_interface::Interface;
use tess_protocol::limits::{ARGS_BYTES_MAX, MESSAGE_GAS_MAX};
use tess_protocol::{Caller, CellId, Failure, Height, SubnetId, Time, Verdict};

pub use self::rows::{ROW_BYTES_MAX, Rows, Wanted};
use crate::sandbox::{Access, Ending, Entry, Host, Invocation, Outgoing, Sandbox, Timer};

/// Enough to walk a million rows.
const GAS_MAX: u64 = 200 * MESSAGE_GAS_MAX;

/// A module that has been compiled. Any number of threads may run its queries at once.
pub struct QueryModule {
    hash: Hash,
    pub interface: Interface,
    /// The machine code lasts while any sandbox has it.
    _sandbox: Mutex<Sandbox<Box<Rows>>>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Query {
    pub cell: CellId,
    pub method: String,
    pub args: Vec<u8>,
}

/// Who asks, and the state from which the rows are.
#[derive(Clone, Copy, Debug)]
pub struct Circumstances {
    pub caller: PublicKey,
    pub time: Time,
    pub height: Height,
    /// How many messages the cell has run.
    pub seq: u64,
}

/// Why a query was not run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    #[error("the cell's module cannot be run: {0}")]
    Module(String),
    #[error("the cell has no #[query] named `{method}`, only [{queries}]")]
    NoSuchQuery { method: String, queries: String },
    #[error("the arguments may have {ARGS_BYTES_MAX} bytes, not {0}")]
    ArgsTooLong(usize),
}

impl QueryModule {
    pub fn compile(wasm: &[u8]) -> Result<Self, Unfit> {
        let (hash, mut sandbox) = (Hash::of(wasm), Sandbox::new(None));
        sandbox.load(hash, wasm).map_err(|error| Unfit::Module(error.to_string()))?;
        let interface = Interface::of(wasm).map_err(|error| Unfit::Module(error.to_string()))?;
        Ok(Self { hash, interface, _sandbox: Mutex::new(sandbox) })
    }

    pub fn check(&self, Query { method, args, .. }: &Query) -> Result<(), Unfit> {
        if !self.interface.queries.contains(method) {
            let queries = Vec::from_iter(self.interface.queries.iter().map(String::as_str)).join(", ");
            return Err(Unfit::NoSuchQuery { method: method.clone(), queries });
        }
        if args.len() > ARGS_BYTES_MAX { Err(Unfit::ArgsTooLong(args.len())) } else { Ok(()) }
    }

    /// Returns the verdict that a call would get in that state, or else the rows that are lacking.
    pub fn run(&self, query: &Query, at: Circumstances, rows: &mut Rows) -> Result<Verdict, Vec<Wanted>> {
        let mut sandbox = Sandbox::new(None);
        sandbox.load_if_compiled(self.hash).expect("the one copy of its code lives in `_sandbox`");
        sandbox.instantiate(self.hash);
        let invocation = Invocation {
            entry: Entry::Call(&query.method),
            args: &query.args,
            cell: query.cell,
            caller: Caller::Client(at.caller),
            owner: PublicKey([0; 32]),
            time: at.time,
            height: at.height,
            seq: at.seq,
            gas_max: GAS_MAX,
        };
        rows.begin_run();
        let (mut host, run) = sandbox.run(self.hash, &invocation, Box::new(std::mem::take(rows)));
        let (missed, has_written) = (host.take_missed(), host.has_written);
        *rows = *host;
        Ok(match run.ending {
            _ if !missed.is_empty() => return Err(missed),
            _ if rows.needs_too_much() => {
                Verdict::Failed(Failure::OverQuota("the query reads over 64 MiB".into()))
            }
            Ending::Failed(failure) => Verdict::Failed(failure),
            Ending::Reply(reply) if !has_written => Verdict::Replied(reply),
            Ending::Refuse(refusal) | Ending::CommitThenRefuse(refusal) if !has_written => {
                Verdict::Refused(refusal)
            }
            _ => Verdict::Failed(only_reads()),
        })
    }
}

/// The SDK fails a query before it comes to this, and says where.
fn only_reads() -> Failure {
    Failure::Trapped("a query can only read".into())
}

impl Host for Box<Rows> {
    fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        Rows::get(self, key)
    }

    fn seek(&mut self, start: &[u8], end: &[u8], is_backwards: bool) -> Option<(&[u8], &[u8])> {
        Rows::seek(self, start, end, is_backwards)
    }

    fn put(&mut self, _: &[u8], _: &[u8]) -> Result<(), Failure> {
        Err(only_reads())
    }

    fn delete(&mut self, _: &[u8]) {
        self.has_written = true;
    }

    fn send(&mut self, call: Outgoing) -> bool {
        self.has_room(call.to.subnet)
    }

    fn has_room(&mut self, _: SubnetId) -> bool {
        self.has_written = true;
        true
    }

    fn set_timer(&mut self, _: Timer) -> Result<(), Failure> {
        Err(only_reads())
    }

    fn new_id(&mut self, _: &[u8]) -> Result<[u8; 16], Failure> {
        Err(only_reads())
    }

    fn forget_call(&mut self) {}

    fn log(&mut self, _: &str) {}

    /// A run that has guessed enough, or needs too much, is charged all its gas, which ends it.
    fn last_access(&self) -> Access {
        let must_stop = self.has_guessed_enough() || self.needs_too_much();
        Access { levels: if must_stop { GAS_MAX } else { 0 }, replaced_bytes: 0 }
    }
}
