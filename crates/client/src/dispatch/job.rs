//! What a dispatcher is asked to do, and what it remembers while doing it.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use tess_crypto::{Hash, PublicKey};
use tess_protocol::api::{Query, Read, ReadAt, Rejection, Request, Response, Subscription, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::manager::IMPORT;
use tess_protocol::time_proof::TimeProof;
use tess_protocol::{Height, NetworkId, NodeIndex, NodeSet, Proof, SignedCall, SubnetId, Time};

use super::Sources;
use super::health::{Kind, scramble};
use super::spares::Tour;
use super::subscriptions::{Progress, Subscriber};
use crate::prefetch::prefetch;
use crate::{Acceptance, CancelToken, Client, Error, Reading, Receipt, Trouble};

/// Called once, from inside the dispatcher, so it should be quick.
pub type Done<T> = Box<dyn FnOnce(Result<T, Error>) + Send>;

/// Gets each outcome of a relayed call, with the proof that showed it. The last verdict or an error is the last call.
pub type OutcomeListener = Box<dyn FnMut(Result<(&Receipt, &Proof), Error>) + Send>;

/// A request to a dispatcher.
pub enum Job {
    /// Sends a client's call until it has its last verdict.
    Call { client: Client, call: SignedCall, done: Done<Receipt> },
    /// The same for a call that was sent before, starting with another replica.
    Resend { client: Client, call: SignedCall, done: Done<Receipt> },
    /// Sends someone else's call, as a gateway does. A rejection soon ends it, because its sender does the retrying.
    Relay { call: SignedCall, pass: Option<Bytes>, cancel: CancelToken, listener: OutcomeListener },
    /// Reads at a height no older than any that the client, if there is one, has seen.
    Read { client: Option<Client>, ranges: Vec<KeyRange>, done: Done<Reading> },
    /// The same with a choice of height. [`ReadAt::Exactly`] is asked of a source that answered from that height.
    Query { client: Option<Client>, at: ReadAt, ranges: Vec<KeyRange>, done: Done<Reading> },
    /// Reads a state of any age without waiting for the time. It is for a nonce, which does no harm if it is old.
    ReadAtOnce { client: Option<Client>, min: Height, ranges: Vec<KeyRange>, done: Done<Reading> },
    /// Reads a source's newest state, even below the heights that have been seen, where that of a restored subnet is at first.
    ReadAnyHeight { ranges: Vec<KeyRange>, done: Done<Reading> },
    /// Reads a later page for a gateway's client, whose address has the digest `reader`. A source's silence does not end it.
    RelayPage { reader: u16, height: Height, ranges: Vec<KeyRange>, done: Done<Reading> },
    /// Reads a first page, starting with the source whose turn it is. Turns that follow each other go to different ones.
    Retain { client: Client, turn: usize, ranges: Vec<KeyRange>, done: Done<Reading> },
    /// Keeps a subscription at some source that works, until it is cancelled.
    Subscribe(Subscriber),
    /// Puts a question to one source, or to any that seems well, and hands back its word unverified.
    Ask { replica: Option<NodeIndex>, question: Question, done: Done<Response> },
    /// Gets a certificate that is newer than the salt of a gateway's tree, or else than this job.
    Time { salt: Option<Hash>, done: Done<TimeProof> },
    /// Asks for the time if the next read would, so that this need not wait.
    KeepTime,
    /// Takes this for the present block time, so that no read waits for it to be asked.
    TrustTime(Time),
    /// Hands a call to a random replica and forgets it.
    SendOnce(Request),
}

impl Job {
    /// The user who will have seen the height of this job's one answer.
    pub(crate) fn client(&self) -> Option<&Client> {
        match self {
            Self::Call { client, .. } | Self::Resend { client, .. } | Self::Retain { client, .. } => {
                Some(client)
            }
            Self::Read { client, .. } | Self::Query { client, .. } | Self::ReadAtOnce { client, .. } => {
                client.as_ref()
            }
            _ => None,
        }
    }

    /// The same job, except that a read of the newest state allows any age.
    pub(crate) fn allowing_any_age(self) -> Self {
        match self {
            Self::Read { client, ranges, done } => {
                Self::Query { client, at: ReadAt::AnyAge { min: Height::GENESIS }, ranges, done }
            }
            Self::Query { client, at: ReadAt::Newest { min }, ranges, done } => {
                Self::Query { client, at: ReadAt::AnyAge { min }, ranges, done }
            }
            other => other,
        }
    }

    pub(crate) fn fail(self, error: Error) {
        match self {
            Self::Call { done, .. } | Self::Resend { done, .. } => done(Err(error)),
            Self::Relay { mut listener, .. } => listener(Err(error)),
            Self::Read { done, .. }
            | Self::Query { done, .. }
            | Self::ReadAtOnce { done, .. }
            | Self::ReadAnyHeight { done, .. }
            | Self::RelayPage { done, .. }
            | Self::Retain { done, .. } => done(Err(error)),
            Self::Subscribe(mut subscriber) => (subscriber.listener)(Err(error)),
            Self::Ask { done, .. } => done(Err(error)),
            Self::Time { done, .. } => done(Err(error)),
            Self::KeepTime | Self::TrustTime(_) | Self::SendOnce(_) => {}
        }
    }
}

/// What [`Job::Ask`] asks.
#[derive(Clone, Debug)]
pub enum Question {
    Read(ReadAt, Vec<KeyRange>),
    Certificate(Option<Height>),
    Status,
}

/// A job that has started.
pub(super) enum Work {
    Call {
        call: SignedCall,
        /// A call that may have run long ago says nothing about the subnet's pace.
        is_repeat: bool,
        accepted: Option<Acceptance>,
        caller: Caller,
    },
    Read {
        client: Option<Client>,
        ranges: Vec<KeyRange>,
        /// Every source that was asked was asked for at least this height.
        at: ReadAt,
        /// Set for [`Job::RelayPage`].
        reader: Option<u16>,
        done: Done<Reading>,
    },
    Subscribe {
        subscriber: Subscriber,
        progress: Progress,
    },
    Ask {
        question: Question,
        /// Whether it is for one source in particular, and so is never sent to another.
        is_pinned: bool,
        done: Done<Response>,
    },
    Time {
        salt: Hash,
        is_relayed: bool,
        done: Done<TimeProof>,
    },
}

/// Who waits for a call.
pub(super) enum Caller {
    Client { client: Client, done: Done<Receipt> },
    Relay { pass: Option<Bytes>, cancel: CancelToken, listener: OutcomeListener },
}

/// A job, and what has been tried for it.
pub(super) struct Pending {
    pub(super) work: Work,
    /// Its place among all of the dispatcher's jobs.
    pub(super) serial: u64,
    pub(super) affinity: u64,
    pub(super) started: Time,
    /// When it was submitted, which is earlier if it has waited for the time.
    pub(super) made: Time,
    pub(super) deadline: Time,
    /// When it last went to a replica.
    pub(super) sent: Time,
    /// Rule `nonce.lost`. When a call last had its sender's nonce read, or else when it started.
    pub(super) nonce_read: Time,
    /// When to look at it again. Any other timer that names it is void.
    pub(super) wake: Time,
    /// How many copies have gone out.
    pub(super) copies: usize,
    pub(super) tried: NodeSet,
    /// Those that have been sent a copy, and have not since said `Unavailable` or lost their link.
    pub(super) reached: NodeSet,
    /// Those asked last that have yet to answer. Empty while it waits to be sent again.
    pub(super) waiting_on: NodeSet,
    /// The latest rejection from each replica that blamed the request, and not itself.
    pub(super) refusals: Vec<(NodeIndex, Rejection)>,
    /// The sources that have answered a read with a state that is known to be old.
    pub(super) stale_from: NodeSet,
    pub(super) trouble: Trouble,
    /// Whether a call with the same id has been under way beside it with another pass. A rejection names only the id,
    /// so it may then be meant for either.
    pub(super) shares_id: bool,
    /// How many of its copies have gone out from its tenant's backlog, and whether the last did.
    pub(super) turns: usize,
    pub(super) has_paid: bool,
    /// The reads that wait for its answer. None of them has sharers.
    pub(super) sharers: VecDeque<Tag>,
    pub(super) tour: Option<Box<Tour>>,
}

impl Pending {
    pub(super) fn new(now: Time, deadline: Time, serial: u64, work: Work) -> Self {
        Self {
            serial,
            affinity: serial,
            work,
            started: now,
            made: now,
            deadline,
            sent: now,
            nonce_read: now,
            wake: Time::NEVER,
            copies: 0,
            tried: NodeSet::EMPTY,
            reached: NodeSet::EMPTY,
            waiting_on: NodeSet::EMPTY,
            refusals: Vec::new(),
            stale_from: NodeSet::EMPTY,
            trouble: Trouble::Silence,
            shares_id: false,
            turns: 0,
            has_paid: false,
            sharers: VecDeque::new(),
            tour: None,
        }
    }

    /// The height of a read that only some sources can answer.
    pub(super) fn exact_height(&self) -> Option<Height> {
        if let Work::Read { at: ReadAt::Exactly(height), .. } = self.work { Some(height) } else { None }
    }

    /// Whether it is a read that any source can answer.
    pub(super) fn is_plain_read(&self) -> bool {
        matches!(self.work, Work::Read { .. }) && self.exact_height().is_none()
    }

    /// Doubles for each copy after the first f + 1: an honest replica has had it by then, so haste will not help.
    pub(super) fn backed_off(&self, wait: Duration, faults: usize) -> Duration {
        wait * (1 << self.copies.saturating_sub(faults + 1).min(3))
    }

    /// Notes a refusal, and returns how many replicas have given this very one.
    pub(super) fn refused(&mut self, by: NodeIndex, rejection: &Rejection) -> usize {
        self.refusals.retain(|(replica, _)| *replica != by);
        self.refusals.push((by, rejection.clone()));
        self.refusals.iter().filter(|(_, other)| other == rejection).count()
    }

    pub(super) fn time_out(self, now: Time) {
        let (waited, trouble) = (now.since(self.started), self.trouble);
        let error = match &self.work {
            Work::Call { accepted: Some(accepted), .. } => Error::Pending {
                waited,
                accepted: accepted.height,
                accepted_time: accepted.time,
                provenance: accepted.provenance,
                rejection: None,
            },
            Work::Call { call, caller, .. } => {
                caller.signer_of(call).inspect(|client| client.gave_up(call));
                Error::Unknown { waited, trouble }
            }
            _ => Error::ReadTimedOut { waited, trouble },
        };
        self.work.fail(error);
    }

    /// Ends a job that enough replicas have turned away.
    pub(super) fn reject(self, now: Time, rejection: Rejection) {
        if let Work::Call { call, caller, .. } = &self.work {
            caller.signer_of(call).inspect(|client| client.rejected(call, &rejection));
            if !can_never_run(&rejection) {
                let (waited, trouble) = (now.since(self.started), Trouble::NotAccepted(rejection));
                return self.work.fail(Error::Unknown { waited, trouble });
            }
        }
        self.work.fail(Error::Rejected(rejection));
    }
}

/// Whether the rejection is about the call's bytes alone, which [`Work::disproves`] has checked. Any other is about a state that changes: the call may have
/// run before its outcome was pruned, and a copy that someone has kept may run once the obstacle is gone.
pub(crate) fn can_never_run(rejection: &Rejection) -> bool {
    matches!(rejection, Rejection::BadSignature | Rejection::WrongNetwork)
}

impl Caller {
    /// The client whose nonces this call uses, if that is who waits.
    pub(super) fn signer_of(&self, call: &SignedCall) -> Option<&Client> {
        match self {
            Self::Client { client, .. } if client.public() == call.sender() => Some(client),
            _ => None,
        }
    }
}

impl Work {
    pub(super) fn kind(&self) -> Kind {
        if matches!(self, Self::Call { .. }) { Kind::Call } else { Kind::Read }
    }

    /// Asks for the memory that an answer needs.
    pub(super) fn prefetch(&self) {
        match self {
            Self::Call { call, caller, .. } => {
                prefetch(&call.bytes()[..]);
                match caller {
                    Caller::Client { client, done } => {
                        client.prefetch();
                        prefetch(&**done);
                    }
                    Caller::Relay { listener, .. } => prefetch(&**listener),
                }
            }
            Self::Read { client, ranges, done, .. } => {
                client.iter().for_each(Client::prefetch);
                prefetch(&ranges[..]);
                prefetch(&**done);
            }
            _ => {}
        }
    }

    /// Asks for what that memory leads to.
    pub(super) fn prefetch_further(&self) {
        match self {
            Self::Call { caller: Caller::Client { client, .. }, .. } => client.prefetch_for_call(),
            Self::Read { ranges, .. } => {
                ranges.iter().flat_map(|it| [&it.start[..], &it.end[..]]).for_each(prefetch)
            }
            _ => {}
        }
    }

    /// Whether the call's own bytes show this rejection to be false. A gateway has checked the calls that it relays.
    pub(super) fn disproves(&self, rejection: &Rejection, network: NetworkId) -> bool {
        match (self, rejection) {
            (Self::Call { call, caller, .. }, Rejection::BadSignature) => {
                matches!(caller, Caller::Relay { .. })
                    || call.sender().verify(SignedCall::NAMESPACE, &call.id().0.0, &call.signature())
            }
            (Self::Call { call, .. }, Rejection::WrongNetwork) => call.network() == network,
            _ => false,
        }
    }

    /// The pass that goes with a call.
    pub(super) fn pass(&self) -> Option<Bytes> {
        match self {
            Self::Call { call, caller: Caller::Client { client, .. }, .. } => client.pass(call.cell().tenant),
            Self::Call { caller: Caller::Relay { pass, .. }, .. } => pass.clone(),
            _ => None,
        }
    }

    pub(super) fn is_cancelled(&self) -> bool {
        match self {
            Self::Call { caller: Caller::Relay { cancel, .. }, .. }
            | Self::Subscribe { subscriber: Subscriber { cancel, .. }, .. } => cancel.is_cancelled(),
            _ => false,
        }
    }

    pub(super) fn fail(self, error: Error) {
        match self {
            Self::Call { call, caller: Caller::Client { client, done }, .. } => {
                done(Err(error.knowing_accepted(client.accepted_at(&call))))
            }
            Self::Call { caller: Caller::Relay { mut listener, .. }, .. } => listener(Err(error)),
            Self::Read { done, .. } => done(Err(error)),
            Self::Subscribe { mut subscriber, .. } => (subscriber.listener)(Err(error)),
            Self::Ask { done, .. } => done(Err(error)),
            Self::Time { done, .. } => done(Err(error)),
        }
    }

    pub(super) fn request(&self, subnet: SubnetId, sources: &Sources, tag: Tag) -> Request {
        let seen = |client: &Option<Client>| client.as_ref().map_or(Height::GENESIS, |it| it.seen(subnet));
        let read = |at, ranges: &Vec<KeyRange>| match at {
            ReadAt::Newest { min } if !sources.are_gateways => {
                Request::Read(tag, Read { height_min: min, ranges: ranges.clone() })
            }
            at => Request::Query(tag, Query { subnet, at, ranges: ranges.clone() }),
        };
        match self {
            Self::Call { call, .. } => match self.pass() {
                Some(pass) => Request::CallWithPass(call.clone(), pass),
                None => Request::Call(call.clone()),
            },
            Self::Read { ranges, at, reader: Some(reader), .. } => {
                Request::QueryFor(tag, Query { subnet, at: *at, ranges: ranges.clone() }, *reader)
            }
            Self::Read { client, ranges, at, .. } => read(at_least(*at, seen(client)), ranges),
            Self::Subscribe { subscriber: Subscriber { client, ranges, interval, .. }, progress } => {
                let (height_min, ranges) = (progress.height.max(seen(client)), ranges.clone());
                let interval_ms = interval.as_millis().try_into().unwrap_or(u32::MAX);
                Request::Subscribe(tag, Subscription { subnet, height_min, interval_ms, ranges })
            }
            Self::Ask { question: Question::Certificate(height), .. } => Request::Certificate(tag, *height),
            Self::Ask { question: Question::Read(at, ranges), .. } => read(*at, ranges),
            Self::Ask { question: Question::Status, .. } => Request::Status(tag),
            Self::Time { salt, .. } => Request::Time(tag, subnet, *salt),
        }
    }

    /// An import's calls go to each source in turn, since one has only its share of a block's bytes (rule `batches.share`). They run in order, so if
    /// they were spread at random, all would wait for the source that had drawn most.
    pub(super) fn turn(&self) -> Option<usize> {
        let Self::Call { call, .. } = self else { return None };
        (call.cell().is_manager() && call.method() == IMPORT).then(|| call.nonce().0 as usize)
    }

    /// A user's calls to one cell go one way, so their nonces arrive in order. So do its reads of the newest height,
    /// so that their heights do.
    pub(super) fn affinity(&self) -> Option<u64> {
        let of = |user: PublicKey| u64::from_le_bytes(std::array::from_fn(|index| user.0[index]));
        match self {
            Self::Call { call, .. } => Some(of(call.sender()) ^ scramble(call.cell().number.into())),
            Self::Read {
                client: Some(client), at: ReadAt::Newest { .. } | ReadAt::AnyAge { .. }, ..
            } => Some(of(client.public())),
            _ => None,
        }
    }
}

/// Raises the least height that a read accepts. A read of one exact height stays as it is.
pub(super) fn at_least(at: ReadAt, floor: Height) -> ReadAt {
    match at {
        ReadAt::Newest { min } => ReadAt::Newest { min: min.max(floor) },
        ReadAt::Retained { min } => ReadAt::Retained { min: min.max(floor) },
        ReadAt::AnyAge { min } => ReadAt::AnyAge { min: min.max(floor) },
        ReadAt::Exactly(_) => at,
    }
}
