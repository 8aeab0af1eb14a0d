//! The HTTP routes: one request, one answer.

use std::cell::Cell;
use std::future::poll_fn;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode, Uri};
use serde::Serialize;
use tess_fair::Origin;
use tess_protocol::api::{Request, Response};
use tess_protocol::limits::BATCH_BYTES_MAX;
use tess_protocol::{CallId, Height, Malformed, OutcomeChunk, Proof, Verdict, decode, encode, keys};
use tess_state::Witness;
use tokio::time;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

use super::{Reply, forwarded, parameter, reply};
use crate::requests::Screened;
use crate::server::Client;
use crate::session::{HEADER_ROOM, Outgoing, Session};
use crate::table::MemoryCharge;
use crate::websocket::EarlyRead;

/// No call is larger than the batch that must carry it.
const BODY_BYTES_MAX: usize = BATCH_BYTES_MAX;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(30);

const ROUTES: &str = "GET /v1/socket, POST /v1/call, POST /v1/read, POST /v1/query, POST /v1/time, GET /v1/status and GET /v1/certificate";
const MAY_YET_RUN: &str = "a call may yet run; send the same bytes again, here or to another server";

/// An HTTP error, with its explanation.
struct Problem(StatusCode, String);

impl From<Malformed> for Problem {
    fn from(error: Malformed) -> Self {
        Self(StatusCode::BAD_REQUEST, format!("{error}; nothing was done"))
    }
}

/// Whose a request is, and what it has asked for.
struct Asker {
    origin: Origin,
    uri: Uri,
}

/// Answers the HTTP requests of one connection.
pub(super) struct Routes {
    pub(super) client: Client,
    /// Set once the connection has been told to go on as a WebSocket.
    pub(super) upgraded: Cell<Option<(Uri, Option<EarlyRead>)>>,
}

impl Routes {
    pub(super) fn new(client: Client) -> Self {
        Self { client, upgraded: Cell::new(None) }
    }

    pub(super) async fn answer(&self, request: hyper::Request<Incoming>) -> Reply {
        let mut reply = self
            .route(request)
            .await
            .unwrap_or_else(|Problem(status, error)| json(status, &serde_json::json!({ "error": error })));
        // Requests carry no ambient authority and replies prove themselves, so any page may ask.
        reply.headers_mut().insert(header::ACCESS_CONTROL_ALLOW_ORIGIN, HeaderValue::from_static("*"));
        reply
    }

    async fn route(&self, request: hyper::Request<Incoming>) -> Result<Reply, Problem> {
        let asker = &Asker { origin: self.origin_of(&request), uri: request.uri().clone() };
        match (request.method(), asker.uri.path()) {
            (&Method::GET, "/v1/socket") => self.upgrade(asker.origin, &request),
            (&Method::POST, "/v1/call") => self.call(asker, self.body(request).await?).await,
            (&Method::POST, "/v1/read") => {
                self.read(asker, Request::Read(0, decode(&self.body(request).await?.0)?)).await
            }
            (&Method::POST, "/v1/query") => {
                self.read(asker, Request::Query(0, decode(&self.body(request).await?.0)?)).await
            }
            (&Method::POST, "/v1/time") => {
                let (subnet, salt) = decode(&self.body(request).await?.0)?;
                self.read(asker, Request::Time(0, subnet, salt)).await
            }
            (&Method::GET, "/v1/status") => self.status(asker).await,
            (&Method::GET, "/v1/certificate") => self.certificate(asker).await,
            (&Method::OPTIONS, _) => Ok(preflight()),
            (method, path) => {
                Err(Problem(StatusCode::NOT_FOUND, format!("there is no {method} {path}, only {ROUTES}")))
            }
        }
    }

    fn origin_of(&self, request: &hyper::Request<Incoming>) -> Origin {
        let connection = &self.client.connection;
        let named = forwarded::client(
            &connection.table.proxies.borrow().http,
            connection.address().ip(),
            request.headers(),
        );
        named.map_or(connection.id.get().origin, |address| connection.table.origin_of(address))
    }

    fn upgrade(&self, origin: Origin, request: &hyper::Request<Incoming>) -> Result<Reply, Problem> {
        let reply = create_response_with_body(request, Full::default)
            .map_err(|error| Problem(StatusCode::BAD_REQUEST, format!("this is a WebSocket: {error}")))?;
        let early = parameter(request.uri(), "read").map(EarlyRead::parse).transpose()?;
        if origin != self.client.connection.id.get().origin {
            self.client.connection.count_as(origin);
        }
        self.upgraded.set(Some((request.uri().clone(), early)));
        Ok(reply)
    }

    async fn call(&self, asker: &Asker, (call, charge): (Bytes, MemoryCharge)) -> Result<Reply, Problem> {
        let pass = parameter(&asker.uri, "pass").map(hex::decode).transpose();
        let pass = pass.map_err(|_| Problem(StatusCode::BAD_REQUEST, "a pass is written in hex".into()))?;
        let mut screened = Screened::default();
        screened.add_call(call, pass.map(Bytes::from))?;
        drop(charge);
        let id = match screened.requests.first() {
            Some(Request::Call(call) | Request::CallWithPass(call, _)) => Some(call.id()),
            _ => None,
        };
        let last = |response: Response| match (&response, id) {
            (Response::Outcomes(proof), Some(id)) if !has_last_verdict(proof, id) => None,
            _ => Some(borsh(&response)),
        };
        self.ask(asker, screened, last).await
    }

    async fn read(&self, asker: &Asker, request: Request) -> Result<Reply, Problem> {
        self.ask(asker, only(request), |response| Some(borsh(&response))).await
    }

    async fn status(&self, asker: &Asker) -> Result<Reply, Problem> {
        let status = |response| match response {
            Response::Status(_, status) => Some(json(StatusCode::OK, &status)),
            _ => None,
        };
        self.ask(asker, only(Request::Status(0)), status).await
    }

    async fn certificate(&self, asker: &Asker) -> Result<Reply, Problem> {
        let height = parameter(&asker.uri, "height").map(|height| height.parse().map(Height)).transpose();
        let height =
            height.map_err(|_| Problem(StatusCode::BAD_REQUEST, "a height is a whole number".into()))?;
        let found = self.ask(asker, only(Request::Certificate(0, height)), |response| match response {
            Response::Certificate(_, found) => Some(found),
            _ => None,
        });
        let missing = || Problem(StatusCode::NOT_FOUND, "this server holds no such certificate".into());
        Ok(json(StatusCode::OK, &found.await?.ok_or_else(missing)?))
    }

    /// Puts a request to the service, and waits for a response that `pick` accepts.
    async fn ask<T>(
        &self,
        asker: &Asker,
        request: Screened,
        pick: impl Fn(Response) -> Option<T>,
    ) -> Result<T, Problem> {
        let session = Session::open(&self.client, asker.origin, &asker.uri);
        let bytes = borsh::object_length(&request.requests).unwrap_or(0);
        session.submit(request, bytes);
        let picked = async {
            loop {
                let responses: Vec<Response> = match poll_fn(|cx| session.poll_outgoing(cx)).await {
                    Outgoing::Frame(frame) => decode(&frame[HEADER_ROOM..])?,
                    Outgoing::Close(reason) => {
                        return Err(Problem(
                            StatusCode::SERVICE_UNAVAILABLE,
                            format!("{reason}; {MAY_YET_RUN}"),
                        ));
                    }
                };
                if let Some(picked) = responses.into_iter().find_map(&pick) {
                    return Ok(picked);
                }
            }
        };
        time::timeout(ANSWER_TIMEOUT, picked).await.unwrap_or_else(|_| {
            let error = format!("there was no answer in {ANSWER_TIMEOUT:?}; {MAY_YET_RUN}");
            Err(Problem(StatusCode::GATEWAY_TIMEOUT, error))
        })
    }

    /// Reads a request's body, which is counted against the connection as it arrives.
    async fn body(&self, request: hyper::Request<Incoming>) -> Result<(Bytes, MemoryCharge), Problem> {
        let (mut incoming, mut body) = (request.into_body(), Vec::new());
        let mut charge = MemoryCharge::new(&self.client.connection, 0);
        while let Some(frame) = incoming.frame().await {
            let frame = frame.map_err(|error| Malformed(error.to_string()))?;
            body.extend_from_slice(&frame.into_data().unwrap_or_default());
            if body.len() > BODY_BYTES_MAX {
                let error = format!("a body has at most {BODY_BYTES_MAX} bytes; nothing was done");
                return Err(Problem(StatusCode::PAYLOAD_TOO_LARGE, error));
            }
            charge.set(body.capacity());
        }
        Ok((body.into_boxed_slice().into(), charge))
    }
}

fn only(request: Request) -> Screened {
    let mut screened = Screened::default();
    screened.add(request);
    screened
}

fn has_last_verdict(proof: &Proof, call: CallId) -> bool {
    let Ok(witness) = Witness::parse(&proof.witness) else { return false };
    let chunks = witness.entries().filter(|(key, _)| keys::parse_outcome_chunk(key).is_some());
    let chunks = chunks.filter_map(|(_, chunk)| decode::<OutcomeChunk>(chunk).ok());
    chunks.flat_map(|chunk| chunk.outcomes).any(|it| it.call == call && it.verdict != Verdict::Accepted)
}

fn borsh(response: &Response) -> Reply {
    reply(StatusCode::OK, "application/octet-stream", encode(response).into_boxed_slice())
}

fn json(status: StatusCode, value: &impl Serialize) -> Reply {
    reply(status, "application/json", serde_json::to_vec(value).expect("our types have only string keys"))
}

fn preflight() -> Reply {
    let mut reply = reply(StatusCode::NO_CONTENT, "text/plain", "");
    reply.headers_mut().extend([
        (header::ACCESS_CONTROL_ALLOW_METHODS, HeaderValue::from_static("GET, POST")),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, HeaderValue::from_static("*")),
        (header::ACCESS_CONTROL_MAX_AGE, HeaderValue::from_static("86400")),
    ]);
    reply
}
