//! An operator's port: plain HTTP with routes of the caller's own, under the same budgets as the public one.

use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tess_net::Listener;

use crate::http::{Reply, charged, http1};
use crate::transport::TimeSliced;
use crate::{ConnectionTable, Limits, proxy};

/// What an admin port has unless files are short.
pub const ADMIN_LIMITS: Limits = Limits {
    connections_max: 256,
    memory_bytes_max: 64 << 20,
    idle_before_eviction: Duration::ZERO,
    reserved: Vec::new(),
    reserved_places: 0,
    queues_handshakes: true,
};

/// Answers every HTTP request on `listener` with `answer`, which must bound the bodies that it reads. It never returns.
pub async fn serve_admin(
    listener: Listener,
    limits: Limits,
    answer: impl AsyncFn(hyper::Request<Incoming>) -> Reply + 'static,
) {
    let answer = Rc::new(answer);
    let serve = move |connection: Rc<crate::Connection>, mut socket| {
        let (own, answer) = (connection.clone(), answer.clone());
        let service = service_fn(move |request| {
            let (connection, answer) = (connection.clone(), answer.clone());
            async move {
                connection.note_activity();
                Ok::<_, Infallible>(charged(&connection, answer(request).await).await)
            }
        });
        async move {
            if proxy::skip_any_header(&mut socket).await.is_ok() {
                _ = http1().serve_connection(TokioIo::new(TimeSliced::new(&own, socket)), service).await;
            }
        }
    };
    let table = ConnectionTable::new(limits);
    table.answers_half_closed.set(true);
    table.accept(listener, serve).await;
}
