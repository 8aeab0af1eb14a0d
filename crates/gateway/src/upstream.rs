//! The gateway's side that faces replicas or other gateways. Requests go to the pool, and come back as [`Event`]s.

use std::hash::{BuildHasher, Hash, Hasher, RandomState};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tess_client::dispatch::{Done, Job, Question, Subscriber};
use tess_client::{
    CancelToken, ConnectionPool, Error, Options, Page, Reading, Receipt, SourceState, Verifier,
};
use tess_protocol::api::{ReadAt, Rejection, Response, Tag};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::time_proof::TimeProof;
use tess_protocol::{CallId, Header, Height, Malformed, Network, Proof, SignedCall, SubnetId, Verdict};
use tess_server::SessionId;
use tokio::sync::mpsc;

use crate::UpstreamConfig;
use crate::times::Gathered;

/// As long as a replica waits on a call's behalf.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);
pub(crate) const READ_TIMEOUT: Duration = Duration::from_secs(5);
pub(crate) const AGE_MAX: Duration = Duration::from_secs(5);
/// The least time between two updates of a feed. Each subscriber may ask for more.
const FEED_INTERVAL: Duration = Duration::from_millis(100);

const LEARN_SUBNETS_EVERY: Duration = Duration::from_secs(2);
/// With the second that a request may wait for the reading to begin, this is within [`READ_TIMEOUT`].
const SUBNET_LISTS_TIMEOUT: Duration = Duration::from_secs(3);

/// What a read or a subscription asks for. Requests with equal selections can share their answers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Selection {
    /// Of the other fields, with a secret key. A read looks its selection up in several tables.
    hash: u64,
    pub(crate) subnet: SubnetId,
    pub(crate) ranges: Vec<KeyRange>,
    /// See [`ReadAt::AnyAge`]. The answer to such a read must not be shared with any other.
    pub(crate) allows_any_age: bool,
}

impl Selection {
    pub(crate) fn new(subnet: SubnetId, ranges: Vec<KeyRange>, allows_any_age: bool) -> Self {
        static KEY: LazyLock<RandomState> = LazyLock::new(RandomState::new);
        Self { hash: KEY.hash_one((subnet, &ranges, allows_any_age)), subnet, ranges, allows_any_age }
    }
}

impl Hash for Selection {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u64(self.hash);
    }
}

/// Something that the pool has to report. Every proof in it has been verified, here or by a trusted gateway.
pub(crate) enum Event {
    Outcome(Outcome),
    /// A call has ended without a last verdict. If its time ran out, the rejection is `Unavailable`.
    CallEnded(SessionId, SubnetId, CallId, Rejection),
    /// The answer to [`Upstream::read_tenants`].
    Tenants(SubnetId, Vec<Page>),
    /// The answer to [`Upstream::relay_time`].
    Time(Gathered, Result<TimeProof, Rejection>),
    /// The end of [`Upstream::read_subnet_lists`], with its number and whether every subnet showed its list.
    SubnetListsRead(u64, bool),
    /// The answer to [`Upstream::fetch`].
    Fetched(Arc<Selection>, Result<Proof, Rejection>),
    /// A feed's new state, or its end.
    Update(Arc<Selection>, Result<Proof, Rejection>),
    /// The answer to a request that is shared with no other, by the number that it was given. A status may have none.
    Answered(u64, Option<Response>),
}

/// One outcome of a session's call.
pub(crate) struct Outcome {
    pub(crate) session: SessionId,
    pub(crate) call: CallId,
    pub(crate) is_last: bool,
    /// The block time between the verdict and its certificate.
    pub(crate) age: Duration,
    /// It may show many other chunks.
    pub(crate) proof: Proof,
    pub(crate) chunk_key: Vec<u8>,
}

/// A connection pool, and the channel on which its callbacks report.
pub(crate) struct Upstream {
    calls: ConnectionPool,
    /// The same pool, with a shorter timeout.
    reads: ConnectionPool,
    events: mpsc::UnboundedSender<Event>,
}

/// Asks the subnets in turn, for as long as the gateway runs. Clients' requests cannot make it ask more often.
async fn learn_subnets(pool: ConnectionPool) {
    for turn in 0.. {
        let known = SubnetId((turn % pool.network().subnets.len()) as u16);
        _ = tokio::join!(pool.learn_subnets_from(known), tokio::time::sleep(LEARN_SUBNETS_EVERY));
    }
}

impl Upstream {
    /// The channel is bounded by the budgets, since each event answers a request that holds a permit, or a feed.
    pub(crate) fn new(
        network: Arc<Network>,
        config: &UpstreamConfig,
    ) -> Result<(Self, mpsc::UnboundedReceiver<Event>), Malformed> {
        let verifier = if config.trusted { Verifier::trusting(network) } else { Verifier::new(network) };
        let sources = match &config.gateways[..] {
            [] => tess_client::Upstream::FewReplicas,
            gateways => tess_client::Upstream::Gateways(gateways.to_vec()),
        };
        // The gateway gathers requests itself, before it checks their signatures.
        let options = Options { timeout: CALL_TIMEOUT, linger: Duration::ZERO };
        let calls = ConnectionPool::with_upstream(Arc::new(verifier?), &sources, options);
        tokio::spawn(learn_subnets(calls.with_timeout(LEARN_SUBNETS_EVERY)));
        let (events, receiver) = mpsc::unbounded_channel();
        Ok((Self { reads: calls.with_timeout(READ_TIMEOUT), calls, events }, receiver))
    }

    pub(crate) fn network(&self) -> &Network {
        self.calls.network()
    }

    pub(crate) fn sources(&self) -> impl Iterator<Item = &SourceState> {
        self.calls.source_states()
    }

    /// The newest height of the subnet that this gateway has seen.
    pub(crate) fn newest(&self, subnet: SubnetId) -> Height {
        self.calls.verifier().newest(subnet)
    }

    pub(crate) fn relay(
        &self,
        session: SessionId,
        call: SignedCall,
        pass: Option<Bytes>,
        cancel: CancelToken,
    ) {
        let (events, id, subnet) = (self.events.clone(), call.id(), call.cell().subnet);
        let listener = move |outcome: Result<(&Receipt, &Proof), Error>| {
            _ = events.send(match outcome {
                Ok((receipt, proof)) => Event::Outcome(Outcome {
                    session,
                    call: id,
                    is_last: receipt.verdict != Verdict::Accepted,
                    age: receipt.certificate.header.time.since(receipt.time),
                    proof: proof.clone(),
                    chunk_key: keys::outcome_chunk(receipt.height, receipt.chunk),
                }),
                Err(error) => Event::CallEnded(session, subnet, id, rejection_for(&error)),
            });
        };
        self.calls.order(subnet, Job::Relay { call, pass, cancel, listener: Box::new(listener) });
    }

    /// Reads the newest state for whoever waits for this selection.
    pub(crate) fn fetch(&self, selection: Arc<Selection>, min: Height) {
        let (subnet, ranges) = (selection.subnet, selection.ranges.clone());
        let (client, allows_any_age) = (None, selection.allows_any_age);
        let done = self.report(|proof| Event::Fetched(selection, proof));
        let job = match allows_any_age {
            true => Job::ReadAtOnce { client, min, ranges, done },
            false => Job::Query { client, at: ReadAt::Newest { min }, ranges, done },
        };
        self.reads.order(subnet, job);
    }

    /// Reads nothing, so as to learn the subnet's newest height. It does not wait for the time, or a slow subnet would seem stalled and get no calls.
    pub(crate) fn probe(&self, subnet: SubnetId) {
        let (min, ranges, done) = (Height::GENESIS, Vec::new(), Box::new(drop));
        self.reads.order(subnet, Job::ReadAtOnce { client: None, min, ranges, done });
    }

    /// Has the pool ask for the time before any client's read must wait for that.
    pub(crate) fn keep_time(&self, subnet: SubnetId) {
        self.reads.order(subnet, Job::KeepTime);
    }

    /// When this state may become 5 s old, as under a replica's rule `serve.current`. That is `now` at the earliest, and if the time is unknown.
    pub(crate) fn current_until(&self, now: Instant, proof: &Proof) -> Instant {
        let Header { subnet, time, .. } = proof.certificate.header;
        now + self
            .reads
            .latest_time(subnet, now)
            .map_or(Duration::ZERO, |latest| AGE_MAX.saturating_sub(latest.since(time)))
    }

    pub(crate) fn relay_time(&self, subnet: SubnetId, gathered: Gathered) {
        let (events, salt) = (self.events.clone(), Some(gathered.tree.root()));
        let done = move |answer: Result<_, Error>| {
            _ = events.send(Event::Time(gathered, answer.map_err(|error| rejection_for(&error))))
        };
        self.calls.order(subnet, Job::Time { salt, done: Box::new(done) });
    }

    /// Reads every subnet's newest list of added subnets into [`Self::network`].
    pub(crate) fn read_subnet_lists(&self, number: u64) {
        let (pool, events) = (self.reads.with_timeout(SUBNET_LISTS_TIMEOUT), self.events.clone());
        tokio::spawn(async move {
            // No subnet has the last id, so the search for it reads every list.
            let search = tokio::time::timeout(SUBNET_LISTS_TIMEOUT, pool.find_subnet(SubnetId(u16::MAX)));
            let is_complete = matches!(search.await, Ok(Err(Error::UnknownSubnet(_))));
            _ = events.send(Event::SubnetListsRead(number, is_complete));
        });
    }

    /// Reads rows for the gateway's own use. A failure is not reported, since they are soon read again.
    pub(crate) fn read_tenants(&self, subnet: SubnetId, ranges: Vec<KeyRange>) {
        let events = self.events.clone();
        self.reads.allowing_any_age().read_then(None, subnet, ranges, move |reading| {
            if let Ok(Reading { pages, .. }) = reading {
                _ = events.send(Event::Tenants(subnet, pages));
            }
        });
    }

    /// Reads a page of a retained height, for the reader whose address has this digest.
    pub(crate) fn query(
        &self,
        number: u64,
        tag: Tag,
        Selection { subnet, ranges, .. }: Selection,
        at: ReadAt,
        reader: u16,
    ) {
        // As for any read, no source is asked for a height that the gateway has not seen.
        let (at, seen) = match at {
            ReadAt::Retained { min } => (ReadAt::Retained { min: min.min(self.newest(subnet)) }, min),
            at => (at, Height::GENESIS),
        };
        let new_enough = move |proof: Proof| match proof.certificate.header.height {
            at if at < seen => Err(Rejection::Stale { at, seen }),
            _ => Ok(proof),
        };
        let done = self.report(move |proof| {
            Event::Answered(number, Some(Response::Read(tag, proof.and_then(new_enough))))
        });
        let job = match at {
            ReadAt::Exactly(height) => Job::RelayPage { reader, height, ranges, done },
            at => Job::Query { client: None, at, ranges, done },
        };
        self.reads.order(subnet, job);
    }

    /// Puts a question to any one source, whose answer is passed on as its word.
    pub(crate) fn ask(&self, number: u64, tag: Tag, subnet: SubnetId, question: Question) {
        let (events, is_for_certificate) =
            (self.events.clone(), matches!(question, Question::Certificate(_)));
        let done = move |answer| {
            let response = match answer {
                Ok(Response::Certificate(_, found)) if is_for_certificate => {
                    Some(Response::Certificate(tag, found))
                }
                _ if is_for_certificate => Some(Response::Certificate(tag, None)),
                Ok(Response::Status(_, status)) => Some(Response::Status(tag, status)),
                _ => None,
            };
            _ = events.send(Event::Answered(number, response));
        };
        self.reads.order(subnet, Job::Ask { replica: None, question, done: Box::new(done) });
    }

    pub(crate) fn subscribe(&self, selection: Arc<Selection>, cancel: CancelToken) {
        let (events, subnet, ranges) = (self.events.clone(), selection.subnet, selection.ranges.clone());
        let listener =
            Box::new(move |update| _ = events.send(Event::Update(selection.clone(), proof_of(update))));
        let subscriber = Subscriber { client: None, ranges, interval: FEED_INTERVAL, cancel, listener };
        self.reads.order(subnet, Job::Subscribe(subscriber));
    }

    /// The callback of a read, which reports the event that is made of its result.
    fn report(
        &self,
        event: impl FnOnce(Result<Proof, Rejection>) -> Event + Send + 'static,
    ) -> Done<Reading> {
        let events = self.events.clone();
        Box::new(move |reading| _ = events.send(event(proof_of(reading))))
    }
}

fn proof_of(reading: Result<Reading, Error>) -> Result<Proof, Rejection> {
    match reading {
        Ok(Reading { certificate, witness, .. }) => Ok(Proof { certificate, witness }),
        Err(Error::HeightExpired(height)) => Err(Rejection::HeightNotRetained(height)),
        Err(error) => Err(rejection_for(&error)),
    }
}

fn rejection_for(error: &Error) -> Rejection {
    error.rejection().cloned().unwrap_or(Rejection::Unavailable)
}
