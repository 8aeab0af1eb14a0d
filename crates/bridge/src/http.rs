//! The thread that reads and writes the HTTP connections, and hands each request to the bridge's own.

use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;
use std::{future, thread};

use anyhow::Result;
use hyper::body::Incoming;
use hyper::{Request, StatusCode};
use serde_json::json;
use tess_server::{Limits, Reply, reply, serve_admin};
use tokio::runtime::{self, LocalOptions};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task;

use super::api::Api;
use super::disk::Pulse;

const HUNG: &str = "the bridge's disk does not answer";

pub(super) struct Server {
    pub(super) address: SocketAddr,
    requests: mpsc::Receiver<(Request<Incoming>, oneshot::Sender<Reply>)>,
    pulse: Pulse,
}

impl Server {
    pub(super) async fn start(listen: String, limits: Limits, timeout: Duration) -> Result<Self> {
        let ((queue, requests), (bound, address)) =
            (mpsc::channel(limits.connections_max), oneshot::channel());
        let (pulse, (hung, is_hung)) = (Pulse::default(), watch::channel(false));
        let watch = pulse.clone().watch(timeout, hung);
        let relay = async move |request| {
            let ((replier, answer), mut is_hung) = (oneshot::channel(), is_hung.clone());
            let relayed = async {
                _ = queue.send((request, replier)).await;
                match answer.await {
                    Ok(reply) => reply,
                    // The bridge is stopping. The call may have run, so no status would be true.
                    Err(_) => future::pending().await,
                }
            };
            tokio::select! {
                biased;
                _ = is_hung.wait_for(|it| *it) => {
                    let json = json!({ "verdict": "unknown", "error": HUNG });
                    reply(StatusCode::GATEWAY_TIMEOUT, "application/json", format!("{json}\n"))
                }
                reply = relayed => reply,
            }
        };
        let bind = move || {
            let runtime =
                runtime::Builder::new_current_thread().enable_all().build_local(LocalOptions::default())?;
            anyhow::Ok((runtime.block_on(tess_net::Listener::bind(&listen))?, runtime))
        };
        thread::Builder::new().name("http".into()).spawn(move || match bind() {
            Ok((listener, runtime)) => {
                _ = bound.send(Ok(listener.addresses()[0]));
                runtime.spawn_local(watch);
                runtime.block_on(serve_admin(listener, limits, relay));
            }
            Err(error) => _ = bound.send(Err(error)),
        })?;
        Ok(Self { address: address.await??, requests, pulse })
    }

    /// Returns only if the thread has ended.
    pub(super) async fn answer_with(mut self, api: Api) {
        let api = Rc::new(api);
        task::spawn_local(self.pulse.beat());
        while let Some((request, mut replier)) = self.requests.recv().await {
            let api = api.clone();
            task::spawn_local(async move {
                tokio::select! {
                    reply = api.answer(request) => drop(replier.send(reply)),
                    () = replier.closed() => {}
                }
            });
        }
    }
}
