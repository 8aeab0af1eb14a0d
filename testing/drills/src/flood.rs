//! Clients without manners: they send at a set rate whatever comes back, and count what does.
//!
//! The client library would back off and try again, and so hide both the pressure and the refusals.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures_util::{SinkExt, StreamExt};
use gatehouse_onsale::sale::Clock;
use probe::{Op, script};
use tess_client::Verifier;
use tess_crypto::{Hash, SecretKey};
use tess_protocol::api::{Read, Rejection, Request, Response};
use tess_protocol::keys::{self, KeyRange};
use tess_protocol::{Call, CallId, CellId, Height, Nonce, SignedCall, SubnetId, Verdict, decode, encode};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_tungstenite::tungstenite::Message;

use crate::gauges::Span;
use crate::neighbour::Neighbour;

const TICK: Duration = Duration::from_millis(2);
/// Keeps a frame of the largest calls within the limit.
const FRAME_REQUESTS_MAX: u64 = 128;
const FRAMES_QUEUED_MAX: usize = 32;
const REDIAL: Duration = Duration::from_millis(500);

/// Aimed at one subnet, through each of its nodes in turn, and at the neighbour's cells unless the load says otherwise.
#[derive(Clone)]
pub(crate) struct Flood {
    /// Keys are derived from it, so no two floods of a sale may share one.
    pub(crate) name: String,
    pub(crate) of: Load,
    pub(crate) subnet: SubnetId,
    /// Which of the neighbour's cells it goes round, as [`Neighbour::cell`] counts them.
    pub(crate) cells: Range<u64>,
    /// The nodes that it goes round.
    pub(crate) nodes: Range<usize>,
    pub(crate) during: Span,
    pub(crate) per_s: f64,
    /// Nothing is sent while this many calls have had no answer.
    pub(crate) under_way_max: usize,
    /// How long to listen for the last answers.
    pub(crate) patience_s: f64,
}

#[derive(Clone)]
pub(crate) enum Load {
    /// Valid calls, each from a client whose last has been answered. One that was refused is sent again.
    Calls(Vec<Op>),
    /// Valid calls, each from a key that is never seen again.
    FreshKeys,
    /// Calls that wait for a nonce that will never come.
    NonceGaps,
    BadSignatures,
    /// Of as much of a cell as one answer may hold.
    Reads,
    /// Whatever this makes of each request's number. None is sent again.
    Made(Arc<dyn Fn(u64) -> Result<Request> + Send + Sync>),
}

#[derive(Default)]
pub(crate) struct Heard {
    pub(crate) sent: u64,
    /// When each certified reply came, in seconds of the sale.
    pub(crate) replies: Vec<f64>,
    /// The longest that a call waited for its last verdict or a refusal, in seconds.
    pub(crate) longest_wait_s: f64,
    /// Certified verdicts that are not replies.
    pub(crate) failures: u64,
    /// "Not accepted, send it again later."
    pub(crate) deferred: u64,
    pub(crate) rejected: u64,
    /// Calls that had neither a last verdict nor a refusal.
    pub(crate) ignored: u64,
}

struct Caller {
    key: SecretKey,
    number: u64,
    nonce: Nonce,
}

struct Pouring {
    flood: Flood,
    verifier: Arc<Verifier>,
    callers: u64,
    idle: VecDeque<Caller>,
    /// With the second of the sale in which each was sent.
    under_way: HashMap<CallId, (f64, Option<Caller>)>,
    heard: Heard,
}

impl Flood {
    pub(crate) fn new(name: &str, of: Load, during: Span, per_s: f64) -> Self {
        let (subnet, cells) = (SubnetId(0), 0..u64::MAX);
        Self {
            name: name.into(),
            of,
            subnet,
            cells,
            nodes: 0..usize::MAX,
            during,
            per_s,
            under_way_max: usize::MAX,
            patience_s: 0.0,
        }
    }

    fn cell(&self, turn: u64) -> CellId {
        Neighbour::cell(self.subnet.0, self.cells.start + turn % (self.cells.end - self.cells.start))
    }

    pub(crate) async fn pour(self, verifier: Arc<Verifier>, clock: Clock) -> Result<Heard> {
        let (now_s, Self { during, per_s, patience_s, .. }) = (|| clock.now_us() as f64 / 1e6, self.clone());
        clock.until((during.start * 1e6) as u64).await;
        let (mut tasks, (tell, mut responses)) = (JoinSet::new(), mpsc::channel(64));
        let members = verifier.network().subnets[usize::from(self.subnet.0)].members.iter();
        let members = members.take(self.nodes.end).skip(self.nodes.start);
        let open = |address: &String| {
            let (link, frames) = mpsc::channel(FRAMES_QUEUED_MAX);
            tasks.spawn(keep_link(format!("ws://{address}/v1/socket"), frames, tell.clone()));
            link
        };
        let links: Vec<_> = members.map(|member| &member.addresses.api).map(open).collect();

        let (idle, under_way, heard) = Default::default();
        let mut pouring = Pouring { flood: self, verifier, callers: 0, idle, under_way, heard };
        let (mut ticks, mut links, mut offered) = (tokio::time::interval(TICK), links.iter().cycle(), 0);
        while now_s() < during.end || !pouring.under_way.is_empty() && now_s() < during.end + patience_s {
            tokio::select! {
                Some(responses) = responses.recv() => pouring.hear(now_s(), responses)?,
                _ = ticks.tick(), if now_s() < during.end => {
                    let due = ((now_s() - during.start) * per_s) as u64;
                    let count = due.saturating_sub(offered).min(FRAME_REQUESTS_MAX);
                    // The link to a node that is down stays full, and its share goes to the next.
                    if count > 0 && let Some(Ok(room)) = links.next().map(|link| link.try_reserve()) {
                        offered += count;
                        room.send(encode(&pouring.requests(now_s(), count)?));
                    }
                }
                () = tokio::time::sleep(REDIAL) => {}
            }
        }
        Ok(Heard { ignored: pouring.under_way.len() as u64, ..pouring.heard })
    }
}

impl Pouring {
    fn requests(&mut self, now_s: f64, count: u64) -> Result<Vec<Request>> {
        let room = self.flood.under_way_max.saturating_sub(self.under_way.len());
        (0..count.min(room as u64)).map(|_| self.request(now_s)).collect()
    }

    fn request(&mut self, now_s: f64) -> Result<Request> {
        self.heard.sent += 1;
        let cheap = [Op::Burn(0)];
        let (ops, nonces_ahead) = match &self.flood.of {
            Load::Calls(ops) => (&ops[..], 0),
            Load::FreshKeys | Load::BadSignatures => (&cheap[..], 0),
            Load::NonceGaps => (&cheap[..], 1),
            Load::Made(make) => {
                let request = make(self.heard.sent)?;
                if let Request::Call(call) | Request::CallWithPass(call, _) = &request {
                    self.under_way.insert(call.id(), (now_s, None));
                }
                return Ok(request);
            }
            Load::Reads => {
                let all = KeyRange::under(keys::cell_data(self.flood.cell(self.heard.sent), &[]));
                return Ok(Request::Read(0, Read { height_min: Height::GENESIS, ranges: vec![all] }));
            }
        };
        let caller = self.idle.pop_front().unwrap_or_else(|| {
            self.callers += 1;
            let key = SecretKey::from_seed(Hash::of(&encode(&(&self.flood.name, self.callers))).0);
            Caller { key, number: self.callers, nonce: Nonce(nonces_ahead) }
        });
        let (network, cell) = (self.verifier.network().id, self.flood.cell(caller.number));
        let mut call = Call { network, cell, nonce: caller.nonce, method: "run", args: &script(ops) }
            .sign(&caller.key)?;
        if matches!(self.flood.of, Load::BadSignatures) {
            // The signature stays well formed, so that only a full check can tell.
            call = SignedCall::parse([call.bytes(), &b"!"[..]].concat().into())?;
        }
        self.under_way.insert(call.id(), (now_s, Some(caller)));
        Ok(Request::Call(call))
    }

    fn hear(&mut self, now_s: f64, responses: Vec<Response>) -> Result<()> {
        for response in responses {
            match response {
                Response::Outcomes(proof) => {
                    for receipt in self
                        .verifier
                        .receipts(self.flood.subnet, &proof, |id| self.under_way.contains_key(&id))?
                    {
                        match receipt.verdict {
                            Verdict::Accepted => continue,
                            Verdict::Replied(_) => self.heard.replies.push(now_s),
                            Verdict::Refused(_) | Verdict::Failed(_) => self.heard.failures += 1,
                        }
                        self.settle(now_s, receipt.call, Nonce::next);
                    }
                }
                Response::NotAccepted(call, why) if self.under_way.contains_key(&call) => {
                    self.refused(&why);
                    self.settle(now_s, call, |nonce| nonce);
                }
                Response::Read(_, Ok(_)) => self.heard.replies.push(now_s),
                Response::Read(_, Err(why)) => self.refused(&why),
                _ => {}
            }
        }
        Ok(())
    }

    fn refused(&mut self, why: &Rejection) {
        match why {
            Rejection::Overloaded | Rejection::Unavailable => self.heard.deferred += 1,
            _ => self.heard.rejected += 1,
        }
    }

    fn settle(&mut self, now_s: f64, call: CallId, next: impl Fn(Nonce) -> Nonce) {
        let Some((sent_s, caller)) = self.under_way.remove(&call) else { return };
        self.heard.longest_wait_s = self.heard.longest_wait_s.max(now_s - sent_s);
        if let (Some(caller), Load::Calls(_)) = (caller, &self.flood.of) {
            self.idle.push_back(Caller { nonce: next(caller.nonce), ..caller });
        }
    }
}

async fn keep_link(url: String, mut frames: mpsc::Receiver<Vec<u8>>, tell: mpsc::Sender<Vec<Response>>) {
    loop {
        if let Ok((socket, _)) = tokio_tungstenite::connect_async_with_config(&url, None, true).await {
            let (mut sink, mut stream) = socket.split();
            let writing = async {
                while let Some(frame) = frames.recv().await
                    && sink.send(Message::Binary(frame.into())).await.is_ok()
                {}
            };
            let reading = async {
                while let Some(Ok(Message::Binary(frame))) = stream.next().await
                    && let Ok(responses) = decode(&frame)
                    && tell.send(responses).await.is_ok()
                {}
            };
            tokio::select! {
                () = writing => {}
                () = reading => {}
            }
        }
        tokio::time::sleep(REDIAL).await;
    }
}
