use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tess_protocol::api::Rejection;
use tess_protocol::{CallId, CellId, Height, Malformed, NodeId, Provenance, SubnetId, Time, Verdict};

use crate::Acceptance;

/// Why there is no certified answer. A cell that says no is an answer, not an error: see [`Verdict`].
///
/// A call that was given to a pool ends without a verdict in one of four ways: [`Error::Rejected`], [`Error::Unknown`],
/// [`Error::Pending`] or [`Error::Closed`]. Only the first means that it did not run.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// The request's own bytes are at fault, so it has not run and never can. Of a call, the client has checked that.
    #[error("{0}")]
    Rejected(Rejection),
    /// Nothing certified is known of the call.
    #[error(
        "the call's outcome is unknown after {waited:.1?} ({trouble}). It may have run, or may yet run, so do not \
         sign it anew. Send the same bytes again, or read the cell, to find out"
    )]
    Unknown { waited: Duration, trouble: Trouble },
    /// A certified outcome shows that the call has taken its nonce, and that its last verdict is still to come.
    #[error(
        "the call is pending: it was accepted at height {accepted} {}",
        describe_pending(waited, rejection)
    )]
    Pending {
        waited: Duration,
        accepted: Height,
        /// The block time at that height.
        accepted_time: Time,
        /// Who made that block.
        provenance: Option<Provenance>,
        /// What the replicas say, if they have forgotten the call. Its verdict may then have come and expired.
        rejection: Option<Rejection>,
    },
    #[error("nothing was read in {waited:.1?} ({trouble}). Try again later")]
    ReadTimedOut { waited: Duration, trouble: Trouble },
    #[error("the replica that kept height {0} no longer serves it, so this page was not read. Start again")]
    HeightExpired(Height),
    #[error(
        "outcomes from height {} up to {} were pruned before they were read. Only the cells' state can tell what ran",
        .0.start, .0.end
    )]
    OutcomesPruned(Range<Height>),
    #[error("the keys of cell {0} that were subscribed to do not fit in one page. Subscribe to fewer")]
    TooManyKeys(CellId),
    #[error("there is no cell {cell} at height {height}. Nothing was sent or read")]
    UnknownCell { cell: CellId, height: Height },
    /// Rule `family.two-cells`.
    #[error("cells {} and {} both have that name since a restore. The tenant's owner must delete one", .0[0], .0[1])]
    TwoCells([CellId; 2]),
    #[error("this network has no subnet {0}. Nothing was sent")]
    UnknownSubnet(SubnetId),
    #[error("this network has no node {0}. Nothing was sent")]
    UnknownNode(NodeId),
    #[error("this client has yet to learn its nonce for cell {0}, so nothing was signed. Call `learn_nonce`")]
    NonceUnknown(CellId),
    #[error(
        "nothing was signed, since that would take the nonce of a pending call. A restore may have lost it"
    )]
    NonceReserved(CallId),
    #[error("{}", describe_denial(.0))]
    ManagerDenied(Verdict),
    /// From the one replica that was asked.
    #[error("replica {0} said: {1}")]
    Declined(NodeId, Rejection),
    #[error("replica {0} sent {1}. Ask another")]
    Lie(NodeId, Invalid),
    #[error(transparent)]
    Malformed(#[from] Malformed),
    #[error("the pool's runtime has shut down. A call that was under way may yet run")]
    Closed,
}

impl Error {
    /// The same ending, but pending in place of unknown if an earlier wait saw the call accepted.
    pub fn knowing_accepted(self, accepted: Option<Acceptance>) -> Self {
        match (&self, accepted) {
            (&Self::Unknown { waited, .. }, Some(Acceptance { height, time, provenance })) => Self::Pending {
                waited,
                accepted: height,
                accepted_time: time,
                provenance,
                rejection: self.rejection().cloned(),
            },
            _ => self,
        }
    }

    /// Where the call was accepted, if it is pending.
    pub fn acceptance(&self) -> Option<Acceptance> {
        let &Self::Pending { accepted: height, accepted_time: time, provenance, .. } = self else {
            return None;
        };
        Some(Acceptance { height, time, provenance })
    }

    /// What more replicas than can lie gave as their reason for not taking the request, if that is what ended it.
    pub fn rejection(&self) -> Option<&Rejection> {
        match self {
            Self::Rejected(rejection) | Self::Unknown { trouble: Trouble::NotAccepted(rejection), .. } => {
                Some(rejection)
            }
            Self::Pending { rejection, .. } => rejection.as_ref(),
            _ => None,
        }
    }
}

/// The last thing that went wrong before the client gave up.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("no replica answered; the subnet may have lost its quorum")]
    Silence,
    #[error("no replica sent all the pages in that time")]
    SlowPages,
    #[error("it waited all that time behind this program's other reads of several pages")]
    ManyLongReads,
    #[error(
        "the cell changed while its pages came, and this client saw a newer height meanwhile; read less, or use a cursor"
    )]
    Overtaken,
    #[error("subnet {0} shows no state from after this command began")]
    OldState(SubnetId),
    #[error(
        "no source proved the present time of subnet {0}, so any state might be old; it may have lost its quorum"
    )]
    NoTime(SubnetId),
    #[error("subnet {0} was not found")]
    SubnetNotFound(SubnetId),
    #[error("replica {0} cannot be reached{1}")]
    Unreachable(NodeId, Cause),
    #[error(
        "no replica of subnet {0} can be reached and believed{1}; is it running, has it been upgraded to this client's protocol version, {version}, and is this its network file?",
        version = tess_protocol::PROTOCOL_VERSION
    )]
    NoReplica(SubnetId, Cause),
    #[error(
        "it takes {needed} sources to tell the present height of subnet {subnet}, and only {shown} answered; it may have lost its quorum"
    )]
    TooFew { subnet: SubnetId, shown: usize, needed: usize },
    #[error("replica {0} said: {1}")]
    Rejected(NodeId, Rejection),
    /// More replicas said so than can lie. That describes the subnet's state now, and not the call's past or future.
    #[error("the replicas say: {0}")]
    NotAccepted(Rejection),
    #[error("replica {0} sent {1}")]
    Invalid(NodeId, Invalid),
}

/// The address of the connection that failed last, and why. It shows as nothing if none has.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cause(Option<Arc<str>>);

impl Cause {
    /// Part of the reason may be the server's own words, which must not steer a terminal.
    pub(crate) fn new(address: &str, reason: &str) -> Self {
        Self(Some(format!("{address}: {}", reason.replace(char::is_control, " ")).into()))
    }
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0.iter().try_for_each(|cause| write!(f, " ({cause})"))
    }
}

/// What no honest replica sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    #[error("another subnet's certificate")]
    Subnet,
    #[error("a certificate that its subnet did not sign")]
    Signature,
    #[error("a witness that does not parse")]
    Witness,
    #[error("a witness that does not hash to the certified root")]
    Root,
    #[error("a witness that leaves out keys that were asked for")]
    Incomplete,
    #[error("a witness that shows much more than was asked for")]
    Padded,
    #[error("an answer for a height that was not asked for")]
    Height,
    #[error("an answer to another question")]
    Answer,
    #[error("the status of node {0}, whose address that may be")]
    Node(NodeId),
}

fn describe_pending(waited: &Duration, rejection: &Option<Rejection>) -> String {
    match rejection {
        None => format!(
            "and will finish, but no verdict came in {waited:.1?}. It may be waiting for another subnet. Send the same \
             bytes again for its verdict"
        ),
        Some(rejection) => format!(
            "so do not sign it anew. The replicas have no record of it now ({rejection}). Either it still waits for another \
             subnet, or its verdict has expired. Read the cell, or send the same bytes again"
        ),
    }
}

fn describe_denial(verdict: &Verdict) -> String {
    match verdict {
        Verdict::Failed(failure) => format!("the manager changed nothing: {failure}"),
        Verdict::Refused(reason) => format!("the module refused: {}", String::from_utf8_lossy(reason)),
        Verdict::Accepted | Verdict::Replied(_) => "the manager gave an unexpected reply".into(),
    }
}
