//! Posting to the one address that an outbox's settings name. It follows no redirect, and uses no proxy.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context as TaskContext, Poll};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Full};
use hyper::body::Bytes;
use hyper::header::{CONTENT_LENGTH, CONTENT_TYPE, DATE, RETRY_AFTER, TRANSFER_ENCODING, USER_AGENT};
use hyper::{HeaderMap, Request, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::crypto::aws_lc_rs;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout_at};

use super::config::OutboxConfig;

const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
const POST_TIME_MAX: Duration = Duration::from_secs(60);
/// A longer `Retry-After` may be a mistake, and must not strand an entry.
const RETRY_AFTER_MAX: Duration = Duration::from_secs(3600);
/// Of an answer. The cell is told no more than this.
const BODY_BYTES_MAX: usize = 4096;
/// With these a webhook refuses the entry itself. Any other error may be the fault of the moment, or of the bridge's settings.
const REFUSALS: [StatusCode; 4] = [
    StatusCode::BAD_REQUEST,
    StatusCode::PAYMENT_REQUIRED,
    StatusCode::GONE,
    StatusCode::UNPROCESSABLE_ENTITY,
];

pub(super) struct Webhook {
    client: Client<HttpsConnector<Dialer>, Full<Bytes>>,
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
    pub(super) body: String,
    /// Whether the body broke off before an end that its headers had announced.
    pub(super) is_cut_short: bool,
}

/// The error for an answer that is no last word.
#[derive(Debug, thiserror::Error)]
#[error("it answered {status}")]
pub(super) struct TryLater {
    status: StatusCode,
    pub(super) retry_after: Duration,
}

impl Webhook {
    pub(super) fn new(OutboxConfig { url, headers, posts_at_once, .. }: &OutboxConfig) -> Result<Self> {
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
        let client = Client::builder(TokioExecutor::new()).pool_timer(TokioTimer::new()).build(connector);
        let places = usize::from(posts_at_once.get());
        Ok(Self {
            client,
            url: url.0.clone(),
            headers: headers.0.clone(),
            places: Semaphore::new(places),
            places_for_repeats: Semaphore::new(places - places / 4),
        })
    }

    pub(super) async fn place(&self, is_repeat: bool) -> Result<Place<'_>> {
        let for_repeat = if is_repeat { Some(self.places_for_repeats.acquire().await?) } else { None };
        Ok(Place { webhook: self, _permits: (for_repeat, self.places.acquire().await?) })
    }
}

impl Place<'_> {
    /// After an error the webhook may or may not have acted, so the post must be repeated with the same key.
    pub(super) async fn post(self, idempotency_key: &str, json: Bytes) -> Result<Response> {
        let Webhook { client, url, headers, .. } = self.webhook;
        let request =
            Request::post(url).header(CONTENT_TYPE, "application/json").header(USER_AGENT, "tess-bridge");
        let mut request = request.header("idempotency-key", idempotency_key).body(Full::new(json))?;
        request.headers_mut().extend(headers.clone());
        let deadline = Instant::now() + POST_TIME_MAX;
        let response = timeout_at(deadline, client.request(request)).await;
        let (head, mut rest) =
            response.with_context(|| format!("no answer in {POST_TIME_MAX:?}"))??.into_parts();
        ensure!(
            head.status.is_success() || REFUSALS.contains(&head.status),
            TryLater { status: head.status, retry_after: retry_after(&head.headers).unwrap_or_default() }
        );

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
        let mut body = String::from_utf8_lossy(&body).into_owned();
        body.truncate(body.floor_char_boundary(BODY_BYTES_MAX));
        Ok(Response { status: head.status, body, is_cut_short: has_broken_off && has_announced_end })
    }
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
