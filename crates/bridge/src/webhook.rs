//! Posting to the one address that an outbox's settings name. It follows no redirect, and uses no proxy.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context as TaskContext, Poll};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail};
use encoding_rs::{Encoding, UTF_8};
use http_body_util::{BodyExt, Full};
use hyper::body::Bytes;
use hyper::header::{
    ACCEPT_ENCODING, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, DATE, RETRY_AFTER, TRANSFER_ENCODING,
    USER_AGENT,
};
use hyper::{HeaderMap, Request, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::capture_connection;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::crypto::aws_lc_rs;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use super::config::OutboxConfig;

const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
const POST_TIME_MAX: Duration = Duration::from_secs(60);
/// No post begins on a connection that is older, since the name may have another address by then.
const CONNECTION_AGE_MAX: Duration = Duration::from_secs(60);
/// A longer `Retry-After` may be a mistake, and must not strand an entry.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3600);
/// Of an answer. The cell is told no more than this.
const BODY_BYTES_MAX: usize = 4096;
/// With these a webhook says that it has acted.
const DONE: [StatusCode; 3] = [StatusCode::OK, StatusCode::CREATED, StatusCode::NO_CONTENT];
/// With these a webhook refuses the entry itself. Any other error may be the fault of the moment, or of the bridge's settings.
const REFUSALS: [StatusCode; 4] = [
    StatusCode::BAD_REQUEST,
    StatusCode::PAYMENT_REQUIRED,
    StatusCode::GONE,
    StatusCode::UNPROCESSABLE_ENTITY,
];

type Connections = Client<HttpsConnector<Dialer>, Full<Bytes>>;

pub(super) struct Webhook {
    connector: HttpsConnector<Dialer>,
    /// With the time at which it was made.
    connections: RefCell<Option<(Connections, Instant)>>,
    also_final: Vec<u16>,
    url: Uri,
    headers: HeaderMap,
    places: Semaphore,
    /// Repeats leave a quarter of the places to first posts, since an entry that has failed may hang, each time for a minute.
    places_for_repeats: Semaphore,
}

/// The right to make one post now.
pub(super) struct Place<'a> {
    webhook: &'a Webhook,
    _permits: (Option<SemaphorePermit<'a>>, SemaphorePermit<'a>),
}

/// A webhook's last word on an entry.
pub(super) struct Response {
    pub(super) status: StatusCode,
    /// An error if it has a coding that the post did not allow.
    pub(super) body: Result<String>,
    /// Whether the body broke off before an end that its headers had announced.
    pub(super) is_cut_short: bool,
}

/// The error for an answer that is no last word.
#[derive(Debug, thiserror::Error)]
#[error("it answered {status}{}", if status.is_success() { NOT_DONE } else { "" })]
pub(super) struct TryLater {
    status: StatusCode,
    pub(super) retry_after: Duration,
}

const NOT_DONE: &str =
    ", which does not say that it has acted. If this webhook means that, add the status to `also_final`";

impl Webhook {
    pub(super) fn new(
        OutboxConfig { url, headers, posts_at_once, also_final, .. }: &OutboxConfig,
    ) -> Result<Self> {
        let (builder, provider) = (HttpsConnectorBuilder::new(), Arc::new(aws_lc_rs::default_provider()));
        let tls = if url.0.scheme_str() == Some("https") {
            builder
                .with_provider_and_native_roots(provider)
                .context("cannot load the trusted certificates")?
        } else {
            // A machine that posts only by plain HTTP need have no certificates.
            let tls = ClientConfig::builder_with_provider(provider).with_safe_default_protocol_versions()?;
            builder.with_tls_config(tls.with_root_certificates(RootCertStore::empty()).with_no_client_auth())
        };
        let connector = tls.https_or_http().enable_http1().wrap_connector(Dialer);
        let places = usize::from(posts_at_once.get());
        Ok(Self {
            connector,
            connections: RefCell::default(),
            also_final: also_final.clone(),
            url: url.0.clone(),
            headers: headers.0.clone(),
            places: Semaphore::new(places),
            places_for_repeats: Semaphore::new(places - places / 4),
        })
    }

    fn connections(&self) -> Connections {
        let mut kept = self.connections.borrow_mut();
        kept.take_if(|(_, made)| made.elapsed() > CONNECTION_AGE_MAX);
        let new = || {
            Client::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()).build(self.connector.clone())
        };
        kept.get_or_insert_with(|| (new(), Instant::now())).0.clone()
    }

    pub(super) async fn place(&self, is_repeat: bool) -> Result<Place<'_>> {
        let for_repeat = if is_repeat { Some(self.places_for_repeats.acquire().await?) } else { None };
        Ok(Place { webhook: self, _permits: (for_repeat, self.places.acquire().await?) })
    }
}

impl Place<'_> {
    /// After an error the webhook may or may not have acted, so the post must be repeated with the same key.
    pub(super) async fn post(self, idempotency_key: &str, json: Bytes) -> Result<Response> {
        let Webhook { url, headers, also_final, .. } = self.webhook;
        let request = Request::post(url)
            .header(CONTENT_TYPE, "application/json")
            .header(USER_AGENT, "tess-bridge")
            .header(ACCEPT_ENCODING, "identity");
        let mut request = request.header("idempotency-key", idempotency_key).body(Full::new(json))?;
        request.headers_mut().extend(headers.clone());
        let connection = capture_connection(&mut request);
        let deadline = Instant::now() + POST_TIME_MAX;
        let response = timeout_at(deadline, self.webhook.connections().request(request)).await;
        let (head, mut rest) =
            response.with_context(|| format!("no answer in {POST_TIME_MAX:?}"))??.into_parts();
        let status = head.status;
        if !DONE.contains(&status) && !REFUSALS.contains(&status) && !also_final.contains(&status.as_u16()) {
            // This may be a retired server, which the name no longer leads to.
            connection.connection_metadata().iter().for_each(|it| it.poison());
            bail!(TryLater { status, retry_after: retry_after(&head.headers).unwrap_or_default() });
        }

        // The status is the last word, so nothing that befalls the body is an error.
        let mut body = Vec::new();
        let read = async {
            while body.len() < BODY_BYTES_MAX
                && let Some(frame) = rest.frame().await
            {
                body.extend(frame?.into_data().unwrap_or_default());
            }
            anyhow::Ok(())
        };
        let has_broken_off = !matches!(timeout_at(deadline, read).await, Ok(Ok(())));
        let has_announced_end =
            [CONTENT_LENGTH, TRANSFER_ENCODING].iter().any(|it| head.headers.contains_key(it));
        let body = text_of(&head.headers, &body);
        Ok(Response { status, body, is_cut_short: has_broken_off && has_announced_end })
    }
}

fn text_of(headers: &HeaderMap, body: &[u8]) -> Result<String> {
    let lists = [CONTENT_ENCODING, TRANSFER_ENCODING].into_iter().flat_map(|name| headers.get_all(name));
    let mut codings =
        lists.flat_map(|list| list.as_bytes().split(|byte| *byte == b',').map(<[u8]>::trim_ascii));
    let is_plain = |coding: &[u8]| {
        ["", "identity", "chunked"].iter().any(|it| coding.eq_ignore_ascii_case(it.as_bytes()))
    };
    if let Some(coding) = codings.find(|it| !body.is_empty() && !is_plain(it)) {
        bail!("its body has the coding `{}`, and the bridge reads only `identity`", coding.escape_ascii());
    }
    let kind =
        headers.get(CONTENT_TYPE).and_then(|it| it.to_str().ok()).unwrap_or_default().to_ascii_lowercase();
    let label = kind.split(';').find_map(|it| it.trim().strip_prefix("charset="));
    let charset = label.and_then(|it| Encoding::for_label_no_replacement(it.trim_matches('"').as_bytes()));
    let mut text = charset.unwrap_or(UTF_8).decode(body).0.into_owned();
    text.truncate(text.floor_char_boundary(BODY_BYTES_MAX));
    Ok(text)
}

/// A date counts from the answer's own, since the two machines' clocks may differ.
fn retry_after(headers: &HeaderMap) -> Option<Duration> {
    let date = |name| httpdate::parse_http_date(headers.get(name)?.to_str().ok()?).ok();
    let wait = match headers.get(RETRY_AFTER)?.to_str().ok()?.parse() {
        Ok(seconds) => Duration::from_secs(seconds),
        Err(_) => date(RETRY_AFTER)?.duration_since(date(DATE).unwrap_or_else(SystemTime::now)).ok()?,
    };
    Some(wait.min(RETRY_AFTER_MAX))
}

#[derive(Clone)]
struct Dialer;

impl tower_service::Service<Uri> for Dialer {
    type Response = TokioIo<TcpStream>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut TaskContext) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, url: Uri) -> Self::Future {
        let port = url.port_u16().unwrap_or(if url.scheme_str() == Some("https") { 443 } else { 80 });
        let address = format!("{}:{port}", url.host().unwrap_or_default());
        Box::pin(async move { Ok(TokioIo::new(tess_net::connect(&address, CONNECT_TIME_MAX).await?)) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3070.
    #[test]
    fn a_body_is_read_in_its_charset_and_never_through_a_coding() {
        let text = |name, value: &str, body: &[u8]| {
            text_of(&HeaderMap::from_iter([(name, value.parse().unwrap())]), body).ok()
        };
        assert_eq!(text(CONTENT_TYPE, "text/plain; charset=\"ISO-8859-1\"", b"\xa35").unwrap(), "£5");
        assert_eq!(text(CONTENT_TYPE, "application/json", "\u{feff}£5".as_bytes()).unwrap(), "£5");
        assert_eq!(text(CONTENT_ENCODING, "Identity", b"5").unwrap(), "5");
        assert_eq!(text(CONTENT_ENCODING, "gzip", b"").unwrap(), "");
        assert_eq!(text(CONTENT_ENCODING, "br", b"5"), None);
        assert_eq!(text(TRANSFER_ENCODING, "gzip, chunked", b"5"), None);
    }

    #[test]
    fn retry_after_is_seconds_or_a_date_and_at_most_an_hour() {
        let seconds = |text: &str| {
            let headers = [(RETRY_AFTER, text), (DATE, "Sun, 06 Nov 1994 08:49:00 GMT")];
            let headers = HeaderMap::from_iter(headers.map(|(name, text)| (name, text.parse().unwrap())));
            retry_after(&headers).map(|it| it.as_secs())
        };
        let given = ["5", "Sun, 06 Nov 1994 08:49:37 GMT", "18446744073709551615", "soon"];
        assert_eq!(given.map(seconds), [Some(5), Some(37), Some(3600), None]);
    }
}
