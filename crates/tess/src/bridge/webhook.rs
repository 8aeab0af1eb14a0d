//! Posting to the one address that an outbox's settings name. It follows no redirect, and uses no proxy.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context as TaskContext, Poll};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Full};
use hyper::body::Bytes;
use hyper::header::CONTENT_TYPE;
use hyper::{HeaderMap, Request, StatusCode, Uri};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustls::crypto::aws_lc_rs;
use rustls::{ClientConfig, RootCertStore};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::config::OutboxConfig;

const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
const POST_TIME_MAX: Duration = Duration::from_secs(60);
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
    room: Semaphore,
}

/// A webhook's last word on an entry.
pub(super) struct Response {
    pub(super) status: StatusCode,
    pub(super) body: String,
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
        Ok(Self {
            client,
            url: url.0.clone(),
            headers: headers.0.clone(),
            room: Semaphore::new(posts_at_once.get().into()),
        })
    }

    /// After an error the webhook may or may not have acted, so the post must be repeated with the same key.
    pub(super) async fn post(&self, idempotency_key: &str, json: Bytes) -> Result<Response> {
        let request = Request::post(&self.url).header(CONTENT_TYPE, "application/json");
        let mut request = request.header("idempotency-key", idempotency_key).body(Full::new(json))?;
        request.headers_mut().extend(self.headers.clone());
        let exchange = async {
            let (head, mut rest) = self.client.request(request).await?.into_parts();
            ensure!(
                head.status.is_success() || REFUSALS.contains(&head.status),
                "it answered {}",
                head.status
            );
            let mut body = Vec::new();
            while body.len() < BODY_BYTES_MAX
                && let Some(frame) = rest.frame().await
            {
                body.extend(frame?.into_data().unwrap_or_default());
            }
            let mut body = String::from_utf8_lossy(&body).into_owned();
            body.truncate(body.floor_char_boundary(BODY_BYTES_MAX));
            Ok(Response { status: head.status, body })
        };
        let _room = self.room.acquire().await?;
        timeout(POST_TIME_MAX, exchange).await.with_context(|| format!("no answer in {POST_TIME_MAX:?}"))?
    }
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
