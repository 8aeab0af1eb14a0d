//! The web server behind the two pages. It hands out files and opens accounts; all else goes to gateways and nodes.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow};
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, LOCATION};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use tess_protocol::decode;
use tokio::net::TcpListener;

use super::guests::Guests;
use crate::shop::Shop;

const JSON: &str = "application/json";
const BODY_BYTES_MAX: usize = 4_096;

pub(super) struct Site {
    shop: Arc<Shop>,
    network_file: Vec<u8>,
    guests: Arc<Guests>,
}

impl Site {
    pub(super) fn new(shop: Arc<Shop>, guests: Arc<Guests>, network_file: &Path) -> Result<Arc<Self>> {
        let network_file = std::fs::read(network_file)?;
        Ok(Arc::new(Self { shop, network_file, guests }))
    }

    pub(super) async fn serve(self: Arc<Self>, listener: TcpListener) -> Result<()> {
        loop {
            let (socket, site) = (listener.accept().await?.0, self.clone());
            let service = service_fn(move |request| site.clone().answer(request));
            tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(socket), service));
        }
    }

    async fn answer(
        self: Arc<Self>,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, Infallible> {
        let (found, otherwise) = match (request.method(), request.uri().path()) {
            // In a task of its own, so that a browser which leaves cannot cut an enrolment short.
            (&Method::POST, "/enrol" | "/sign-in" | "/sealing-key") => {
                let done = tokio::spawn(async move { self.post(request).await }).await;
                let done = done.unwrap_or_else(|error| Err(error.into()));
                // The page tries again after the network's failures, and shows the buyer any other error.
                let may_pass = done.as_ref().is_err_and(|error| error.is::<tess_client::Error>());
                (done, if may_pass { StatusCode::SERVICE_UNAVAILABLE } else { StatusCode::FORBIDDEN })
            }
            // The console names its files from its own folder.
            (_, "/console") => {
                let moved =
                    Response::builder().status(StatusCode::PERMANENT_REDIRECT).header(LOCATION, "console/");
                return Ok(moved.body(Full::default()).expect("the header is a constant"));
            }
            (_, path) => (self.file(path), StatusCode::NOT_FOUND),
        };
        let (status, (kind, body)) = match found {
            Ok(found) => (StatusCode::OK, found),
            Err(error) => (otherwise, ("text/plain", format!("{error:#}").into())),
        };
        let response =
            Response::builder().status(status).header(CONTENT_TYPE, kind).header(CACHE_CONTROL, "no-store");
        Ok(response.body(body.into()).expect("the headers are constants"))
    }

    fn file(&self, path: &str) -> Result<(&'static str, Vec<u8>)> {
        let (folder, name) = match path.strip_prefix("/console") {
            Some(name) => ("console", name),
            None => ("gatehouse/storefront", path),
        };
        let (name, kind) = match name {
            "/network.json" => return Ok((JSON, self.network_file.clone())),
            "/shop.json" => return Ok((JSON, self.shop.to_json().to_string().into())),
            "/time_ms" => return Ok((JSON, UNIX_EPOCH.elapsed()?.as_millis().to_string().into())),
            "/" => ("index.html", "text/html; charset=utf-8"),
            "/main.js" => ("dist/main.js", "text/javascript"),
            "/pairing-worker.js" => ("dist/pairing-worker.js", "text/javascript"),
            "/style.css" => ("style.css", "text/css"),
            _ => return Err(anyhow!("there is no {path}")),
        };
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(folder).join(name);
        Ok((kind, std::fs::read(file).context("the pages are not built; run `npm ci && npm run build`")?))
    }

    async fn post(&self, request: Request<Incoming>) -> Result<(&'static str, Vec<u8>)> {
        let (head, body) = request.into_parts();
        let body =
            Limited::new(body, BODY_BYTES_MAX).collect().await.map_err(|error| anyhow!(error))?.to_bytes();
        let json = match head.uri.path() {
            "/enrol" => {
                let key = body[..].try_into().context("a public key has 32 bytes")?;
                let invitation = head.headers.get("invitation").and_then(|it| it.to_str().ok());
                self.guests.enrol(key, invitation.unwrap_or_default()).await?
            }
            "/sign-in" => self.guests.sign_in(&body).await?,
            _ => self.guests.sealing_key(decode(&body)?).await?,
        };
        Ok((JSON, json.to_string().into()))
    }
}
