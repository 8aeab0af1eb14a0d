//! The HTTP routes: one request, one answer.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, LengthLimitError, Limited};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::{Method, StatusCode};
use serde::Serialize;
use tess_protocol::api::{Request, Response};
use tess_protocol::limits::BATCH_BYTES_MAX;
use tess_protocol::{
    CallId, Height, Malformed, OutcomeChunk, Proof, SignedCall, Verdict, decode, encode, keys,
};
use tess_state::Witness;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;

use super::connection::Connection;
use crate::crowd::Guest;
use crate::shell::Shell;

/// No call is larger than the batch that must carry it.
const BODY_BYTES_MAX: usize = BATCH_BYTES_MAX;
const WAIT_MAX: Duration = Duration::from_secs(30);

const ROUTES: &str = "GET /v1/socket, POST /v1/call, POST /v1/read, GET /v1/status and GET /v1/certificate";

pub(crate) type Reply = hyper::Response<Full<Bytes>>;

struct Problem(StatusCode, String);

impl From<Malformed> for Problem {
    fn from(error: Malformed) -> Self {
        Self(StatusCode::BAD_REQUEST, format!("{error}; nothing was done"))
    }
}

/// One client's HTTP connection.
pub(super) struct Visit {
    pub(super) shell: Rc<Shell>,
    pub(super) guest: Rc<Guest>,
    /// Whether it has been told to go on as a WebSocket.
    pub(super) upgraded: Cell<bool>,
}

impl Visit {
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
        match (request.method(), request.uri().path()) {
            (&Method::GET, "/v1/socket") => self.upgrade(&request),
            (&Method::POST, "/v1/call") => self.call(body(request).await?).await,
            (&Method::POST, "/v1/read") => self.read(body(request).await?).await,
            (&Method::GET, "/v1/status") => self.status().await,
            (&Method::GET, "/v1/certificate") => self.certificate(request.uri().query()).await,
            (&Method::OPTIONS, _) => {
                self.guest.worked();
                Ok(preflight())
            }
            (method, path) => {
                Err(Problem(StatusCode::NOT_FOUND, format!("there is no {method} {path}, only {ROUTES}")))
            }
        }
    }

    fn upgrade(&self, request: &hyper::Request<Incoming>) -> Result<Reply, Problem> {
        let reply = create_response_with_body(request, Full::default)
            .map_err(|error| Problem(StatusCode::BAD_REQUEST, format!("this is a WebSocket: {error}")))?;
        self.upgraded.set(true);
        Ok(reply)
    }

    async fn call(&self, body: Bytes) -> Result<Reply, Problem> {
        let (bytes, call) = (body.len(), SignedCall::parse(body)?);
        let id = call.id();
        let last = |response: Response| match &response {
            Response::Outcomes(proof) if !has_last_verdict(proof, id) => None,
            _ => Some(borsh(&response)),
        };
        self.ask(Request::Call(call), bytes, last).await
    }

    async fn read(&self, body: Bytes) -> Result<Reply, Problem> {
        self.ask(Request::Read(0, decode(&body)?), body.len(), |response| Some(borsh(&response))).await
    }

    async fn status(&self) -> Result<Reply, Problem> {
        self.ask(Request::Status(0), 0, |response| match response {
            Response::Status(_, status) => Some(json(StatusCode::OK, &status)),
            _ => None,
        })
        .await
    }

    async fn certificate(&self, query: Option<&str>) -> Result<Reply, Problem> {
        let height =
            query.into_iter().flat_map(|query| query.split('&')).find_map(|it| it.strip_prefix("height="));
        let height = height.map(|height| height.parse().map(Height)).transpose();
        let height =
            height.map_err(|_| Problem(StatusCode::BAD_REQUEST, "a height is a whole number".into()))?;
        let found = self.ask(Request::Certificate(0, height), 0, |response| match response {
            Response::Certificate(_, found) => Some(found),
            _ => None,
        });
        let missing = || Problem(StatusCode::NOT_FOUND, "this replica holds no such certificate".into());
        Ok(json(StatusCode::OK, &found.await?.ok_or_else(missing)?))
    }

    /// Puts a request to the core, and waits for a response that `pick` accepts.
    async fn ask<T>(
        &self,
        request: Request,
        bytes: usize,
        pick: impl Fn(Response) -> Option<T>,
    ) -> Result<T, Problem> {
        let Shell { clock, wire, .. } = &*self.shell;
        self.guest.worked();
        clock.sleep_until(wire.arrival()).await;
        let connection = Connection::open(&self.shell, self.guest.clone());
        connection.submit(vec![request], bytes);
        let picked = async {
            loop {
                let responses: Vec<Response> = decode(&connection.next_frame().await)?;
                if let Some(picked) = responses.into_iter().find_map(&pick) {
                    return Ok(picked);
                }
            }
        };
        clock.within(WAIT_MAX, picked).await.unwrap_or_else(|| {
            let advice = "a call may yet run; send the same bytes again, here or to another replica";
            Err(Problem(
                StatusCode::GATEWAY_TIMEOUT,
                format!("there was no answer in {WAIT_MAX:?}; {advice}"),
            ))
        })
    }
}

fn has_last_verdict(proof: &Proof, call: CallId) -> bool {
    let Ok(witness) = Witness::parse(&proof.witness) else { return false };
    let chunks = witness.entries().filter(|(key, _)| keys::parse_outcome_chunk(key).is_some());
    let chunks = chunks.filter_map(|(_, chunk)| decode::<OutcomeChunk>(chunk).ok());
    chunks.flat_map(|chunk| chunk.outcomes).any(|it| it.call == call && it.verdict != Verdict::Accepted)
}

async fn body(request: hyper::Request<Incoming>) -> Result<Bytes, Problem> {
    match Limited::new(request.into_body(), BODY_BYTES_MAX).collect().await {
        Ok(body) => Ok(body.to_bytes()),
        Err(error) if error.is::<LengthLimitError>() => {
            let error = format!("a body has at most {BODY_BYTES_MAX} bytes; nothing was done");
            Err(Problem(StatusCode::PAYLOAD_TOO_LARGE, error))
        }
        Err(error) => Err(Malformed(error.to_string()).into()),
    }
}

pub(crate) fn reply(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Reply {
    let mut reply = Reply::new(Full::new(body.into()));
    *reply.status_mut() = status;
    reply.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply
}

fn borsh(response: &Response) -> Reply {
    reply(StatusCode::OK, "application/octet-stream", encode(response))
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
