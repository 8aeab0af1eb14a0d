//! Runs calls' handlers on another thread and throws the results away, so that the rows which they use are in memory when
//! their block runs. A handler may compute its keys in any way, so nothing else could name them.
//!
//! A handler that meets a cold row finds nothing there, and is run again once the row has come.
//!
//! No result depends on this, and nobody pays for it, so it is held to a small amount of gas.

mod rows;

use std::collections::{BTreeMap, VecDeque};

use tess_crypto::{Hash, PublicKey};
use tess_protocol::keys::{self, CellSummary, KeyRange};
use tess_protocol::{Caller, CellId, Failure, Height, SignedCall, SubnetId, Time};
use tess_routing::{Answer, Body, Message};
use tess_state::{PathPrefetcher, Version};

use self::rows::Rows;
use crate::runner::borrow;
use crate::sandbox::{Access, Continuation, Ending, Entry, Host, Invocation, Outgoing, Sandbox, Timer};

/// The calls of one [`DryRun`] share this much for each of them. A usual call takes an eighth of it, and is run two or three times.
const CALL_GAS: u64 = 200_000;
/// What finding a cell and its module counts as.
const MESSAGE_GAS: u64 = 5_000;
/// What the instances of one runner may hold. A node has a runner for each of its reading threads.
const INSTANCE_BYTES_MAX: usize = 8 << 20;
const MODULES_MAX: usize = 8;

/// A few calls or messages whose rows are being loaded, with those of the calls that they would make within their subnet, and of
/// the answers to those.
pub struct DryRun {
    /// Absent only while a handler runs.
    host: Option<Box<DryHost>>,
    /// Those that have yet to run without meeting a cold row.
    steps: VecDeque<Step>,
    /// The time and height that handlers see.
    clock: (Time, Height),
    gas_left: u64,
    has_begun: bool,
}

enum Step {
    Call(SignedCall),
    Message(Message),
    /// A handler's call to another cell, with its sender.
    Sent(CellId, Outgoing, Returns),
    /// The answer to that, with its sender. It goes to the last of the returns.
    Answer(CellId, Answer, Returns),
}

/// The cells that wait for an answer, and their handlers for it. The innermost is last.
type Returns = Vec<(CellId, Continuation)>;

/// Advances dry runs, on one thread at a time.
pub struct DryRunner {
    sandbox: Sandbox<Box<DryHost>>,
    prefetcher: PathPrefetcher,
}

/// Reads a version, and keeps a handler's changes only until it ends.
struct DryHost {
    rows: Rows,
    cell: CellId,
    /// By their keys within the cell. `None` is a deleted row.
    changes: BTreeMap<Vec<u8>, Option<Vec<u8>>>,
    /// The calls that the handler has made to other cells of this subnet.
    sent: Vec<Outgoing>,
    found: (Vec<u8>, Vec<u8>),
    /// The last key that was used, with its cell's prefix.
    key: Vec<u8>,
}

impl DryRun {
    /// The `clock` has the height of the block that the rows are for.
    pub fn of_calls(
        version: Version,
        clock: (Time, Height),
        calls: impl IntoIterator<Item = SignedCall>,
    ) -> Self {
        Self::new(version, clock, calls.into_iter().map(Step::Call).collect())
    }

    /// For calls and answers from another subnet.
    pub fn of_messages(version: Version, clock: (Time, Height), messages: Vec<Message>) -> Self {
        Self::new(version, clock, messages.into_iter().map(Step::Message).collect())
    }

    fn new(version: Version, clock: (Time, Height), steps: VecDeque<Step>) -> Self {
        let gas_left = CALL_GAS * steps.len() as u64;
        let (changes, sent, found, key) = Default::default();
        let host = steps.front().map(|step| {
            Box::new(DryHost {
                rows: Rows::new(version, clock.1),
                cell: step.cell(),
                changes,
                sent,
                found,
                key,
            })
        });
        Self { host, steps, clock, gas_left, has_begun: false }
    }

    /// How many records it has taken from the disk.
    pub fn records_read(&self) -> u64 {
        self.host.as_ref().map_or(0, |host| host.rows.records_read())
    }
}

impl Step {
    fn cell(&self) -> CellId {
        match self {
            Self::Call(call) => call.cell(),
            Self::Message(Message { to, .. }) | Self::Sent(_, Outgoing { to, .. }, _) => *to,
            Self::Answer(from, _, returns) => returns.last().map_or(*from, |(cell, _)| *cell),
        }
    }

    fn sent(from: CellId, mut call: Outgoing, mut returns: Returns) -> Self {
        returns.extend(call.then.take().map(|then| (from, then)));
        Self::Sent(from, call, returns)
    }

    /// The next step of its chain, if that is within the subnet.
    fn follow(self, ending: Ending) -> Option<Self> {
        let cell = self.cell();
        let returns = match self {
            Self::Call(_) | Self::Message(_) => Vec::new(),
            Self::Sent(.., returns) => returns,
            Self::Answer(.., mut returns) => returns.pop().map(|_| returns)?,
        };
        let answer = match ending {
            Ending::Forward(call) => {
                return (call.to.subnet == cell.subnet).then(|| Self::sent(cell, call, returns));
            }
            Ending::Reply(reply) => Answer::Replied(reply),
            Ending::Refuse(refusal) | Ending::CommitThenRefuse(refusal) => Answer::Refused(refusal),
            Ending::Failed(failure) => Answer::Failed(failure),
        };
        (!returns.is_empty()).then_some(Self::Answer(cell, answer, returns))
    }

    /// Who sends it, to which handler, with what arguments.
    fn delivery(&self) -> Option<(Caller, Entry<'_>, &[u8])> {
        match self {
            Self::Call(call) => {
                Some((Caller::Client(call.sender()), Entry::Call(call.method()), call.args()))
            }
            Self::Sent(from, call, _) => Some((Caller::Cell(*from), Entry::Call(&call.method), &call.args)),
            Self::Answer(from, answer, returns) => {
                let (_, Continuation { handler, context }) = returns.last()?;
                Some((Caller::Cell(*from), Entry::Answer { handler, context, answer: borrow(answer) }, &[]))
            }
            Self::Message(message) => match &message.body {
                Body::Call { from, method, args } => Some((Caller::Cell(*from), Entry::Call(method), args)),
                Body::Answer { from, handler, context, answer } => Some((
                    Caller::Cell(*from),
                    Entry::Answer { handler, context, answer: borrow(answer) },
                    &[],
                )),
                Body::Client(_) | Body::Timer { .. } => None,
            },
        }
    }
}

impl Default for DryRunner {
    fn default() -> Self {
        Self { sandbox: Sandbox::new(None), prefetcher: PathPrefetcher::default() }
    }
}

impl DryRunner {
    /// Gets as far as the rows at hand allow, and returns whether the run has ended. If not, its version's
    /// [deferred](Version::deferring) reads must be fetched before the next try.
    pub fn advance(&mut self, run: &mut DryRun) -> bool {
        let Some(mut host) = run.host.take_if(|host| host.rows.retry(&mut self.prefetcher)) else {
            return run.host.is_none();
        };
        let mut steps = std::mem::take(&mut run.steps);
        if !std::mem::replace(&mut run.has_begun, true) {
            host.rows.version().prefetch(&mut self.prefetcher, |prefetcher| {
                for step in &steps {
                    prefetcher.expect([&keys::cell(step.cell())]);
                    if let Step::Call(call) = step {
                        prefetcher.expect([&keys::nonce(call.cell(), &call.sender())]);
                    }
                }
            });
        }
        while let Some(step) = steps.pop_front() {
            if let Step::Call(call) = &step {
                host.rows.load(&keys::nonce(call.cell(), &call.sender()));
            }
            (host.cell, host.rows.has_misled) = (step.cell(), false);
            let (cell, ending);
            (cell, (host, ending)) = (step.cell(), self.deliver(run, host, &step));
            let sent = host.sent.drain(..).map(|call| Step::sent(cell, call, Vec::new()));
            if run.gas_left > 0 && host.rows.has_misled {
                drop(sent);
                run.steps.push_back(step);
            } else if run.gas_left > 0 {
                steps.extend(sent.chain(ending.and_then(|ending| step.follow(ending))));
            }
        }
        run.host.insert(host).rows.is_whole()
    }

    fn deliver(
        &mut self,
        run: &mut DryRun,
        mut host: Box<DryHost>,
        step: &Step,
    ) -> (Box<DryHost>, Option<Ending>) {
        let (cell, Some((caller, entry, args))) = (host.cell, step.delivery()) else { return (host, None) };
        run.gas_left = run.gas_left.saturating_sub(MESSAGE_GAS);
        let row = host.rows.get(&keys::cell(cell));
        let summary = row.and_then(|mut row| borsh::BorshDeserialize::deserialize(&mut row).ok());
        let Some(CellSummary { seq, module }) = summary else { return (host, None) };
        let has_no_handler = cell.is_manager() || matches!(entry, Entry::Answer { handler: "", .. });
        if has_no_handler || run.gas_left == 0 || !self.prepare(module, &mut run.gas_left) {
            return (host, None);
        }
        let ((time, height), gas_max) = (run.clock, run.gas_left);
        // The owner's own calls are few, so they are not worth a read of the tenant's row for every call.
        let owner = PublicKey([0; 32]);
        host.changes.clear();
        let invocation = Invocation { entry, args, cell, caller, owner, time, height, seq, gas_max };
        let (host, ran) = self.sandbox.run(module, &invocation, host);
        run.gas_left = run.gas_left.saturating_sub(ran.gas);
        (host, Some(ran.ending))
    }

    /// Makes an instance ready, if the executor has compiled the module and some gas is left after paying for that.
    fn prepare(&mut self, module: Hash, gas_left: &mut u64) -> bool {
        if self.sandbox.is_ready(module) {
            return true;
        }
        let Some(bytes) = self.sandbox.load_if_compiled(module) else { return false };
        if bytes > INSTANCE_BYTES_MAX {
            self.sandbox.unload(module);
            return false;
        }
        let others = Vec::from_iter(self.sandbox.modules().filter(|other| *other != module));
        if others.len() >= MODULES_MAX || self.sandbox.instance_bytes() + bytes > INSTANCE_BYTES_MAX {
            others.into_iter().for_each(|other| self.sandbox.unload(other));
        }
        *gas_left = gas_left.saturating_sub(self.sandbox.instantiate(module));
        *gas_left > 0
    }
}

impl Host for Box<DryHost> {
    fn get(&mut self, key: &[u8]) -> Option<&[u8]> {
        self.set_key(key);
        match self.changes.get(key) {
            Some(changed) => changed.as_deref(),
            None => self.rows.get(&self.key),
        }
    }

    /// It finds none of the handler's new rows, since those need no loading. Each deleted one that it passes has cost a write.
    fn seek(&mut self, start: &[u8], end: &[u8], is_backwards: bool) -> Option<(&[u8], &[u8])> {
        let mut range = KeyRange::new(keys::cell_data(self.cell, start), keys::cell_data(self.cell, end));
        range.limit.is_backwards = is_backwards;
        loop {
            let (found, value) = self.rows.seek(&range)?;
            let key = &found[keys::cell_store(self.cell).len()..];
            match self.changes.get(key).map_or(Some(value), Option::as_deref) {
                Some(value) => self.found = (key.into(), value.into()),
                None => {
                    range = range.after(found);
                    continue;
                }
            }
            return Some((&self.found.0, &self.found.1));
        }
    }

    fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), Failure> {
        self.change(key, Some(value.into()));
        Ok(())
    }

    fn delete(&mut self, key: &[u8]) {
        self.change(key, None);
    }

    fn send(&mut self, call: Outgoing) -> bool {
        if call.to.subnet == self.cell.subnet {
            self.sent.push(call);
        }
        true
    }

    fn has_room(&mut self, _: SubnetId) -> bool {
        true
    }

    fn set_timer(&mut self, _: Timer) -> Result<(), Failure> {
        Ok(())
    }

    /// An id is new, so it leads to no row that could be loaded.
    fn new_id(&mut self, _: &[u8]) -> Result<[u8; 16], Failure> {
        Ok([0; 16])
    }

    fn forget_call(&mut self) {}

    fn log(&mut self, _: &str) {}

    fn last_access(&self) -> Access {
        Access { levels: self.rows.levels, replaced_bytes: 0 }
    }
}

impl DryHost {
    /// A write needs the row's leaf too.
    fn change(&mut self, key: &[u8], value: Option<Vec<u8>>) {
        let length = value.as_ref().map(Vec::len);
        if self.changes.insert(key.into(), value).is_none() {
            self.set_key(key);
            self.rows.load_for_write(&self.key, length);
        }
    }

    fn set_key(&mut self, key: &[u8]) {
        keys::cell_store(self.cell)[..].clone_into(&mut self.key);
        self.key.extend_from_slice(key);
    }
}
