//! What a dispatcher is asked to do, and what it remembers while doing it.

use std::time::Duration;

use tess_crypto::PublicKey;
use tess_protocol::api::{Read, Rejection, Request, Response, Tag};
use tess_protocol::keys::KeyRange;
use tess_protocol::{Height, NodeIndex, NodeSet, SignedCall, SubnetId, Time};

use super::health::{Kind, scramble};
use crate::{Client, Error, Reading, Receipt, Trouble};

/// Called once, from inside the dispatcher, so it should be quick.
pub type Done<T> = Box<dyn FnOnce(Result<T, Error>) + Send>;

pub enum Job {
    /// Sends a client's call until it has its last verdict.
    Call { client: Client, call: SignedCall, done: Done<Receipt> },
    /// The same for a call that was sent before, starting with another replica.
    Resend { client: Client, call: SignedCall, done: Done<Receipt> },
    /// Reads at a height no older than any that the client, if there is one, has seen.
    Read { client: Option<Client>, ranges: Vec<KeyRange>, done: Done<Reading> },
    /// Puts a question to one replica, and hands back its word unverified.
    Ask { replica: NodeIndex, question: Question, done: Done<Response> },
    /// Hands a call to a random replica and forgets it.
    SendOnce(SignedCall),
}

impl Job {
    pub(crate) fn fail(self, error: Error) {
        match self {
            Self::Call { done, .. } | Self::Resend { done, .. } => done(Err(error)),
            Self::Read { done, .. } => done(Err(error)),
            Self::Ask { done, .. } => done(Err(error)),
            Self::SendOnce(_) => {}
        }
    }
}

#[derive(Clone, Debug)]
pub enum Question {
    Read(Read),
    Certificate(Option<Height>),
    Status,
}

pub(super) enum Work {
    Call {
        client: Client,
        call: SignedCall,
        /// A call that may have run long ago says nothing about the subnet's pace.
        is_repeat: bool,
        accepted: Option<Height>,
        done: Done<Receipt>,
    },
    Read {
        client: Option<Client>,
        ranges: Vec<KeyRange>,
        /// Every replica that was asked was asked for at least this.
        height_min: Height,
        done: Done<Reading>,
    },
    Ask {
        question: Question,
        done: Done<Response>,
    },
}

pub(super) struct Pending {
    pub(super) work: Work,
    /// Its place among all of the dispatcher's jobs.
    pub(super) serial: u64,
    pub(super) affinity: u64,
    pub(super) started: Time,
    pub(super) deadline: Time,
    /// When it last went to a replica.
    pub(super) sent: Time,
    /// When to look at it again. Any other timer that names it is void.
    pub(super) wake: Time,
    /// How many copies have gone out.
    pub(super) copies: usize,
    pub(super) tried: NodeSet,
    /// Those asked last that have yet to answer. Empty while it waits to be sent again.
    pub(super) waiting_on: NodeSet,
    /// Replicas that turned it away for a reason that asking again will not change.
    pub(super) refusals: Vec<(NodeIndex, Rejection)>,
    pub(super) trouble: Trouble,
}

impl Pending {
    pub(super) fn new(now: Time, deadline: Time, serial: u64, work: Work) -> Self {
        Self {
            serial,
            affinity: work.affinity().unwrap_or(serial),
            work,
            started: now,
            deadline,
            sent: now,
            wake: Time::NEVER,
            copies: 0,
            tried: NodeSet::EMPTY,
            waiting_on: NodeSet::EMPTY,
            refusals: Vec::new(),
            trouble: Trouble::Silence,
        }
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
        match self.work {
            Work::Call { accepted: Some(accepted), done, .. } => {
                done(Err(Error::Pending { waited, accepted }));
            }
            Work::Call { client, call, done, .. } => {
                client.gave_up(&call);
                done(Err(Error::Unknown { waited, trouble }));
            }
            Work::Read { done, .. } => done(Err(Error::ReadTimedOut { waited, trouble })),
            Work::Ask { done, .. } => done(Err(Error::ReadTimedOut { waited, trouble })),
        }
    }

    /// Ends a job that more replicas than can lie have turned away.
    pub(super) fn reject(self, now: Time, rejection: Rejection) {
        match self.work {
            Work::Call { client, call, done, .. } => {
                if call.sender() == client.public() {
                    client.rejected(&call, &rejection);
                }
                done(Err(if can_never_run(&rejection) {
                    Error::Rejected(rejection)
                } else {
                    Error::Unknown {
                        waited: now.since(self.started),
                        trouble: Trouble::NotAccepted(rejection),
                    }
                }));
            }
            Work::Read { done, .. } => done(Err(Error::Rejected(rejection))),
            Work::Ask { done, .. } => done(Err(Error::Rejected(rejection))),
        }
    }
}

/// Whether the rejection is about the call's bytes alone. Any other is about a state that changes: the call may have
/// run before its outcome was pruned, and a copy that someone has kept may run once the obstacle is gone.
fn can_never_run(rejection: &Rejection) -> bool {
    matches!(rejection, Rejection::BadSignature | Rejection::WrongNetwork | Rejection::ReadTooLarge)
}

impl Work {
    pub(super) fn kind(&self) -> Kind {
        if matches!(self, Self::Call { .. }) { Kind::Call } else { Kind::Read }
    }

    pub(super) fn request(&self, subnet: SubnetId, tag: Tag) -> Request {
        match self {
            Self::Call { call, .. } => Request::Call(call.clone()),
            Self::Read { client, ranges, height_min, .. } => {
                let seen = client.as_ref().map_or(Height::GENESIS, |client| client.seen(subnet));
                Request::Read(tag, Read { height_min: seen.max(*height_min), ranges: ranges.clone() })
            }
            Self::Ask { question: Question::Certificate(height), .. } => Request::Certificate(tag, *height),
            Self::Ask { question: Question::Read(read), .. } => Request::Read(tag, read.clone()),
            Self::Ask { question: Question::Status, .. } => Request::Status(tag),
        }
    }

    /// A user's calls to one cell go one way, so their nonces arrive in order. So do its reads, so that their
    /// heights do.
    fn affinity(&self) -> Option<u64> {
        let of = |user: PublicKey| u64::from_le_bytes(std::array::from_fn(|index| user.0[index]));
        match self {
            Self::Call { call, .. } => Some(of(call.sender()) ^ scramble(call.cell().number.into())),
            Self::Read { client, .. } => client.as_ref().map(|client| of(client.public())),
            Self::Ask { .. } => None,
        }
    }
}
