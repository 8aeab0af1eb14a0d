//! The thread that reads and writes the HTTP connections, and hands each request to the bridge's own.

use std::net::SocketAddr;
use std::rc::Rc;
use std::{future, thread};

use anyhow::Result;
use hyper::Request;
use hyper::body::Incoming;
use tess_server::{Limits, Reply, serve_admin};
use tokio::runtime::{self, LocalOptions};
use tokio::sync::{mpsc, oneshot};
use tokio::task;

use super::api::Api;

pub(super) struct Server {
    pub(super) address: SocketAddr,
    requests: mpsc::Receiver<(Request<Incoming>, oneshot::Sender<Reply>)>,
}

impl Server {
    pub(super) async fn start(listen: String, limits: Limits) -> Result<Self> {
        let ((queue, requests), (bound, address)) =
            (mpsc::channel(limits.connections_max), oneshot::channel());
        let relay = async move |request| {
            let (replier, reply) = oneshot::channel();
            _ = queue.send((request, replier)).await;
            match reply.await {
                Ok(reply) => reply,
                // The bridge is stopping. The call may have run, so no status would be true.
                Err(_) => future::pending().await,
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
                runtime.block_on(serve_admin(listener, limits, relay));
            }
            Err(error) => _ = bound.send(Err(error)),
        })?;
        Ok(Self { address: address.await??, requests })
    }

    /// Returns only if the thread has ended.
    pub(super) async fn answer_with(mut self, api: Api) {
        let api = Rc::new(api);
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
