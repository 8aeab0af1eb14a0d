//! The web server behind the two pages. It hands out files and opens accounts; all else goes to gateways and nodes.

use std::collections::HashMap;
use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow, ensure};
use gatehouse_house::Holder;
use gatehouse_wallet::Newcomers;
use http_body_util::{BodyExt, Full, Limited};
use hyper::body::{Bytes, Incoming};
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use serde_json::json;
use tess_client::ConnectionPool;
use tess_crypto::PublicKey;
use tess_protocol::{Verdict, encode};
use tokio::net::TcpListener;
use tokio::sync::{Mutex, OnceCell};

use super::GUESTS;
use crate::shop::Shop;

const JSON: &str = "application/json";

pub(super) struct Site {
    shop: Arc<Shop>,
    pool: ConnectionPool,
    network_file: Vec<u8>,
    guests: Mutex<HashMap<[u8; 32], Guest>>,
}

#[derive(Clone)]
struct Guest {
    user: u32,
    /// Each guest has its own, so that a subnet that is down holds up only the guests whose wallets it has.
    enrolled: Arc<OnceCell<()>>,
}

impl Site {
    pub(super) fn new(shop: Arc<Shop>, pool: ConnectionPool, network_file: &Path) -> Result<Arc<Self>> {
        let network_file = std::fs::read(network_file)?;
        Ok(Arc::new(Self { shop, pool, network_file, guests: Mutex::default() }))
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
            (&Method::POST, "/enrol") => {
                let enrolled = tokio::spawn(async move { self.enrol(request.into_body()).await }).await;
                (enrolled.unwrap_or_else(|error| Err(error.into())), StatusCode::SERVICE_UNAVAILABLE)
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
            "/" => ("index.html", "text/html; charset=utf-8"),
            "/main.js" => ("dist/main.js", "text/javascript"),
            "/pairing-worker.js" => ("dist/pairing-worker.js", "text/javascript"),
            "/style.css" => ("style.css", "text/css"),
            _ => return Err(anyhow!("there is no {path}")),
        };
        let file = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(folder).join(name);
        Ok((kind, std::fs::read(file).context("the pages are not built; run `npm ci && npm run build`")?))
    }

    /// Opens an account for a public key, says which user it is, and gives it a pass. The secret key stays in the browser.
    /// It also tells the time, by which the page judges whether a proof is fresh, since a device's date may be wrong.
    async fn enrol(&self, body: Incoming) -> Result<(&'static str, Vec<u8>)> {
        let body = Limited::new(body, 32).collect().await.map_err(|error| anyhow!(error))?.to_bytes();
        let key: [u8; 32] = body[..].try_into().context("a public key has 32 bytes")?;
        let mut guests = self.guests.lock().await;
        let arrived = guests.len() as u32;
        ensure!(arrived < GUESTS || guests.contains_key(&key), "the shop has no room for another buyer");
        let newcomer = Guest { user: self.shop.world.users + arrived, enrolled: Arc::default() };
        let guest = guests.entry(key).or_insert(newcomer).clone();
        drop(guests);
        let enrol = async || {
            let wallet = self.shop.cell(self.shop.world.wallet_of(guest.user));
            let args = encode(&Newcomers { first: guest.user, holders: vec![Holder::of(&key)] });
            let verdict = self.pool.call(self.shop.owner(), wallet, "enrol", &args).await?.verdict;
            ensure!(matches!(verdict, Verdict::Replied(_)), "the wallet answered with {verdict:?}");
            Ok(())
        };
        // If the outcome was unknown the call is made again, which leaves an account that exists as it is.
        guest.enrolled.get_or_try_init(enrol).await?;
        let pass = hex::encode(self.shop.issue_pass(PublicKey(key))?.to_bytes());
        let time_ms = UNIX_EPOCH.elapsed()?.as_millis() as u64;
        Ok((JSON, json!({ "user": guest.user, "pass": pass, "time_ms": time_ms }).to_string().into()))
    }
}
