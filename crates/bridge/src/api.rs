//! Authorizes each HTTP request, and answers it.

use std::io;
use std::net::IpAddr;
use std::path::Path;
use std::rc::Rc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::header::{AUTHORIZATION, HOST, HeaderMap, HeaderValue, ORIGIN, WWW_AUTHENTICATE};
use hyper::http::uri::Authority;
use hyper::{Request, StatusCode};
use serde_json::{Value, json};
use tess_client::Keyring;
use tess_crypto::Hash;
use tess_protocol::{Verdict, encode};
use tess_query::{Querier, Query};
use tess_server::{Reply, reply};
use tess_session::{Session, home, outcomes, values};

use super::answer::Answer;
use super::calls::{Calls, Purpose};
use super::cells::{Cells, Described};
use super::disk;
use super::erasures::Erasures;
use super::request::CallRequest;
use super::routes::{self, Call, Methods, Person, Read, Route};
use super::upstream::Sessions;

/// Arguments have at most 16 KiB, and JSON takes a few times as much.
const BODY_BYTES_MAX: usize = 256 << 10;
const KEY_BYTES_MAX: usize = 255;
const TOKEN_BYTES_MIN: usize = 16;

pub(super) struct Api {
    pub(super) session: Rc<Sessions>,
    pub(super) cells: Rc<Cells>,
    pub(super) calls: Rc<Calls>,
    pub(super) erasures: Rc<Erasures>,
    pub(super) querier: Querier,
    pub(super) token: Option<Token>,
    pub(super) listen: String,
}

/// Tokens are compared by their hashes, so the time that it takes tells nothing.
#[derive(PartialEq, Eq)]
pub(super) struct Token(Hash);

impl Token {
    /// Makes one if the file is missing.
    pub(super) fn in_file(file: &Path) -> Result<Self> {
        let read = || {
            let text = home::secret_in(file)?;
            let is_fit = text.len() >= TOKEN_BYTES_MIN && text.bytes().all(|byte| byte.is_ascii_graphic());
            ensure!(is_fit, "it must have at least {TOKEN_BYTES_MIN} ASCII characters, and no spaces");
            Ok(Self(Hash::of(text.as_bytes())))
        };
        read().with_context(|| format!("cannot use the token in {}", file.display()))
    }

    fn shown_in(headers: &HeaderMap) -> Option<Self> {
        let (scheme, token) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        scheme.eq_ignore_ascii_case("bearer").then(|| Self(Hash::of(token.trim().as_bytes())))
    }
}

impl Api {
    pub(super) async fn answer(&self, request: Request<Incoming>) -> Reply {
        let (Ok(Answer { status, json }) | Err(Answer { status, json })) = self.route(request).await;
        let status = StatusCode::from_u16(status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut reply = reply(status, "application/json", json);
        if status == StatusCode::UNAUTHORIZED {
            reply.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        reply
    }

    async fn route(&self, request: Request<Incoming>) -> Result<Answer, Answer> {
        let (head, body) = request.into_parts();
        self.authorize(&head.headers)?;
        match Route::of(&head.method, &head.uri, read_body(body)).await? {
            Route::Call(Call { cell, method, args }) => {
                let key = head.headers.get("idempotency-key").map(|header| self.idempotency_key(header));
                self.calls
                    .call(CallRequest { cell, method, key: key.transpose()?, args }, Purpose::Request)
                    .await
            }
            Route::Read(read) => {
                Box::pin(self.with_module(&read.cell, async |cell| self.read(&read, cell).await)).await
            }
            Route::Query(query) => {
                Box::pin(self.with_module(&query.cell, async |cell| self.query(&query, cell).await)).await
            }
            Route::Methods(Methods { cell }) => {
                self.cells.forget(&cell);
                let methods = values::methods(&self.cells.describe(&cell).await?.module.interface);
                Ok(Answer::new(StatusCode::OK, &json!({ "methods": methods })))
            }
            Route::SealingKey(Person { person }) => {
                self.with_keyring(move |it| {
                    Ok(json!({ "person": person, "key": hex::encode(encode(&it.key_of(&person)?)) }))
                })
                .await
            }
            Route::Destroy(Person { person }) => {
                let erasure = self.erasures.destroy(self.session.sealing.keyring()?, person);
                let late = || {
                    Answer::error(
                        StatusCode::GATEWAY_TIMEOUT,
                        "the erasure waits for others, or for the disk, so ask again",
                    )
                };
                tokio::time::timeout(self.session.pool.timeout(), erasure).await.map_err(|_| late())
            }
        }
    }

    async fn with_keyring(
        &self,
        change: impl FnOnce(Keyring) -> io::Result<Value> + Send + 'static,
    ) -> Result<Answer, Answer> {
        let keyring = self.session.sealing.keyring()?;
        let json = disk::in_time(&self.session, tess_threads::run_blocking(|| change(keyring))).await;
        let json = json.ok_or_else(hung_keyring)?;
        Ok(Answer::new(StatusCode::OK, &json.map_err(|error| Answer::of_sealing(error.into()))?))
    }

    fn authorize(&self, headers: &HeaderMap) -> Result<(), Answer> {
        match &self.token {
            Some(_) if self.token != Token::shown_in(headers) => Err(Answer::error(
                StatusCode::UNAUTHORIZED,
                "send the bridge's token, as `Authorization: Bearer TOKEN`",
            )),
            // Any page that the machine's user opens could otherwise post here.
            None if headers.contains_key(ORIGIN) || !self.is_own_host(headers) => Err(Answer::error(
                StatusCode::FORBIDDEN,
                "a bridge without a token takes no requests from web pages, so `Host` must be an IP address, \
                 `localhost` or the name in `listen`",
            )),
            _ => Ok(()),
        }
    }

    /// A page sends no `Origin` with a GET to its own site, and its author can make that site's name stand for this address.
    fn is_own_host(&self, headers: &HeaderMap) -> bool {
        let host_in = |bytes: &[u8]| Some(Authority::try_from(bytes).ok()?.host().to_ascii_lowercase());
        let is_own = |host: String| {
            host == "localhost"
                || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
                || Some(host) == host_in(self.listen.as_bytes())
        };
        headers.get(HOST).is_none_or(|given| host_in(given.as_bytes()).is_some_and(is_own))
    }

    /// A key means the same in quotes. Version 13 kept them, so a key that is known with its quotes still has them.
    fn idempotency_key(&self, header: &HeaderValue) -> Result<String, Answer> {
        let given = header.to_str().unwrap_or_default();
        let key = unquoted(given).filter(|_| !self.calls.may_know(given)).unwrap_or_else(|| given.into());
        let is_fit = (1..=KEY_BYTES_MAX).contains(&key.len());
        is_fit
            .then_some(key)
            .ok_or_else(|| Answer::bad_request("an Idempotency-Key has 1 to 255 ASCII characters"))
    }

    async fn read(&self, asked: &Read, cell: &Described) -> Result<Option<Answer>, Answer> {
        let Session { pool, client, sealing, .. } = &**self.session;
        let selection = asked.selection(&cell.module.interface).map_err(Answer::bad_request)?;
        self.cells.freshness.catch_up(&self.session, cell.id.subnet).await?;
        // Requests that are under way together owe each other no order, so none is made again because another has overtaken it.
        let reading = pool.read_cell(&client.stand_in(cell.id.subnet), cell.id, &[selection.keys()]).await?;
        if reading.summary.module != cell.module.hash {
            return Ok(None);
        }
        self.cells.freshness.note_answer(&self.session, reading.certificate.header);
        let value = disk::in_time(&self.session, selection.open(sealing, &reading)).await;
        let json = outcomes::reading(cell.id, &reading, value.ok_or_else(hung_keyring)??);
        Ok(Some(Answer::new(StatusCode::OK, &json)))
    }

    async fn query(
        &self,
        Call { method, args, .. }: &Call,
        cell: &Described,
    ) -> Result<Option<Answer>, Answer> {
        let session @ Session { pool, client, .. } = &**self.session;
        let handler = values::query(&cell.module.interface, method)
            .map_err(|error| Answer::error(StatusCode::NOT_FOUND, error))?;
        let named = cell.module.methods.get(method).and_then(|it| it.named.as_ref());
        let args = values::json_args(handler, named, args).map_err(Answer::bad_request)?;
        self.cells.freshness.catch_up(&self.session, cell.id.subnet).await?;
        let query = Query { cell: cell.id, method: method.clone(), args };
        let answer = match self.querier.query(pool, client, &query).await {
            // It ran the cell's present module, so a second try would only take as long again.
            Err(error @ tess_query::Error::TooManyRounds) => return Ok(Some(error.into())),
            answer => answer?,
        };
        if answer.summary.module != cell.module.hash {
            return Ok(None);
        }
        self.cells.freshness.note_answer(&self.session, answer.certificate.header);
        let status = match answer.verdict {
            Verdict::Replied(_) => StatusCode::OK,
            Verdict::Refused(_) => StatusCode::CONFLICT,
            _ => StatusCode::UNPROCESSABLE_ENTITY,
        };
        let json = disk::in_time(session, outcomes::answered(session, cell.id, handler, &answer)).await;
        Ok(Some(Answer::new(status, &json.ok_or_else(hung_keyring)??)))
    }

    /// `read` gives `None` if the cell has another module by then, whose interface could give the same bytes another meaning.
    async fn with_module(
        &self,
        name: &str,
        read: impl AsyncFn(&Described) -> Result<Option<Answer>, Answer>,
    ) -> Result<Answer, Answer> {
        let (pool, began) = (&self.session.pool, Instant::now());
        let mut is_fresh = false;
        loop {
            match read(&self.cells.describe(name).await?).await {
                Ok(Some(answer)) => return Ok(answer),
                Err(answer) if is_fresh || answer.status >= 500 => return Err(answer),
                _ if is_fresh && began.elapsed() > pool.timeout() => {
                    return Err(Answer::error(
                        StatusCode::SERVICE_UNAVAILABLE,
                        "the cell keeps being upgraded; try again",
                    ));
                }
                _ => self.cells.forget(name),
            }
            is_fresh = true;
        }
    }
}

fn hung_keyring() -> Answer {
    Answer::error(
        StatusCode::GATEWAY_TIMEOUT,
        "the disk of the bridge's keyring does not answer, so ask again",
    )
}

/// The text of a structured field's string (RFC 8941), which is also one of JSON.
fn unquoted(field: &str) -> Option<String> {
    serde_json::from_str(field).ok().filter(|text: &String| text.is_ascii())
}

async fn read_body(body: Incoming) -> Result<Value, Answer> {
    let too_large =
        |_| Answer::error(StatusCode::PAYLOAD_TOO_LARGE, "the body is cut short, or is over 256 KiB");
    let body = Limited::new(body, BODY_BYTES_MAX).collect().await.map_err(too_large)?.to_bytes();
    parse_body(&body).context("nothing was sent, because the body is not JSON").map_err(Answer::bad_request)
}

/// An empty body stands for no arguments.
fn parse_body(body: &[u8]) -> Result<Value> {
    let text = io::read_to_string(tess_node::decode_text(body))?;
    Ok(if text.trim().is_empty() { routes::no_arguments() } else { values::parse_json(&text)? })
}
