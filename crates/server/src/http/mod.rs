//! HTTP/1.1 and HTTP/2. Every connection begins as one of them, and the first may go on as a WebSocket.

mod buffers;
mod forwarded;
mod routes;

use std::cell::RefCell;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use bytes::{Buf, Bytes};
use futures_util::StreamExt;
use futures_util::future::LocalBoxFuture;
use futures_util::stream::FuturesUnordered;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::header::{self, HeaderValue};
use hyper::server::conn;
use hyper::service::{Service, service_fn};
use hyper::{StatusCode, Uri};
use hyper_util::rt::TokioIo;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;

use self::buffers::BeneathHttp;
use self::routes::Routes;
use crate::server::Client;
use crate::table::MemoryCharge;
use crate::transport::{self, Socket, Transport};
use crate::websocket::Upgraded;
use crate::{Connection, websocket};

const HEAD_BYTES_MAX: usize = 32 << 10;
const HTTP2_STREAMS_MAX: u32 = 100;

/// How much of its request bodies an HTTP/2 client may send ahead of what has been read and counted.
const HTTP2_WINDOW_BYTES: u32 = 64 << 10;

/// What a request in progress is counted as, besides its head and its body.
const REQUEST_MEMORY_BYTES: usize = 8 << 10;

/// An HTTP response whose body is in memory.
pub type Reply = hyper::Response<Full<Bytes>>;

/// Every answer of a node, a gateway, an admin port or a bridge is made here. Each tells of state that changes, and so may a 404,
/// so no cache may keep any.
pub fn reply(status: StatusCode, content_type: &'static str, body: impl Into<Bytes>) -> Reply {
    let mut reply = Reply::new(Full::new(body.into()));
    *reply.status_mut() = status;
    reply.headers_mut().insert(header::CONTENT_TYPE, HeaderValue::from_static(content_type));
    reply.headers_mut().insert(header::CACHE_CONTROL, HeaderValue::from_static("no-store"));
    reply
}

/// The value of a parameter in a URI's query.
pub fn parameter<'a>(uri: &'a Uri, name: &str) -> Option<&'a str> {
    uri.query()?.split('&').find_map(|pair| pair.strip_prefix(name)?.strip_prefix('='))
}

pub(crate) async fn serve(client: Client, socket: TcpStream, tls: Option<TlsAcceptor>) -> io::Result<()> {
    // Each stage is boxed, so that a long-lived WebSocket does not keep the memory of the earlier ones.
    match transport::open(&client.connection, socket, tls.as_ref()).await? {
        Transport::Http2(socket) => Box::pin(serve_http2(&client, socket)).await,
        Transport::Http1(socket) => match Box::pin(serve_http1(&client, socket)).await? {
            Some(upgraded) => websocket::serve(&client, upgraded).await,
            None => Ok(()),
        },
    }
}

/// Returns `None` unless the client asks for a WebSocket.
async fn serve_http1(client: &Client, socket: Socket) -> io::Result<Option<Upgraded>> {
    let routes = Rc::new(Routes::new(client.clone()));
    let socket = BeneathHttp::http1(&client.connection, socket);
    let http = http1().serve_connection(TokioIo::new(socket), service(routes.clone()));
    let rest = http.without_shutdown().await.map_err(io::Error::other)?;
    let mut socket = rest.io.into_inner().socket;
    match routes.upgraded.take() {
        // The URI is copied because it shares the HTTP parser's buffer.
        Some((uri, early)) => {
            let uri = uri.to_string().parse().unwrap_or_default();
            Ok(Some(Upgraded { uri, early, socket, already_read: rest.read_buf.to_vec() }))
        }
        None => socket.shutdown().await.map(|()| None),
    }
}

/// Responses are queued and not copied, so that their memory stays counted until it is written. A client may close
/// its side after a whole request, and still want the answer (RFC 9112, 9.6).
pub(crate) fn http1() -> conn::http1::Builder {
    let mut builder = conn::http1::Builder::new();
    builder.max_buf_size(HEAD_BYTES_MAX).writev(true).half_close(true);
    builder
}

async fn serve_http2(client: &Client, socket: Socket) -> io::Result<()> {
    let (started, mut streams) = (StreamExecutor::default(), FuturesUnordered::new());
    let mut builder = conn::http2::Builder::new(started.clone());
    builder
        .max_concurrent_streams(HTTP2_STREAMS_MAX)
        .max_header_list_size(HEAD_BYTES_MAX as u32)
        .initial_stream_window_size(HTTP2_WINDOW_BYTES)
        .initial_connection_window_size(HTTP2_WINDOW_BYTES);
    let routes = Rc::new(Routes::new(client.clone()));
    let socket = BeneathHttp::http2(&client.connection, socket);
    let mut http = pin!(builder.serve_connection(TokioIo::new(socket), service(routes)));
    let ended = poll_fn(|cx| {
        let polled = http.as_mut().poll(cx);
        streams.extend(started.0.take());
        while let Poll::Ready(Some(())) = streams.poll_next_unpin(cx) {}
        polled
    });
    ended.await.map_err(io::Error::other)
}

/// Keeps HTTP/2 streams within their connection's task, so that they use its time and end with it.
#[derive(Clone, Default)]
struct StreamExecutor(Rc<RefCell<Vec<LocalBoxFuture<'static, ()>>>>);

impl<F: Future<Output = ()> + 'static> hyper::rt::Executor<F> for StreamExecutor {
    fn execute(&self, stream: F) {
        self.0.borrow_mut().push(Box::pin(stream));
    }
}

type ChargedReply = hyper::Response<Full<ChargedBytes>>;

fn service(
    routes: Rc<Routes>,
) -> impl Service<
    hyper::Request<Incoming>,
    Response = ChargedReply,
    Error = Infallible,
    Future = LocalBoxFuture<'static, Result<ChargedReply, Infallible>>,
> + Unpin {
    service_fn(move |request: hyper::Request<Incoming>| -> LocalBoxFuture<_> {
        let routes = routes.clone();
        let headers = request.headers().iter().map(|(name, value)| 64 + name.as_str().len() + value.len());
        let uri_bytes = request.uri().path_and_query().map_or(0, |it| it.as_str().len());
        let bytes = REQUEST_MEMORY_BYTES + uri_bytes + headers.sum::<usize>();
        let charge = MemoryCharge::new(&routes.client.connection, bytes);
        Box::pin(async move {
            let reply = routes.answer(request).await;
            drop(charge);
            Ok(charged(&routes.client.connection, reply).await)
        })
    })
}

/// Counts a reply's body against its connection until it has been written.
pub(crate) async fn charged(connection: &Rc<Connection>, reply: Reply) -> ChargedReply {
    let (head, body) = reply.into_parts();
    let Ok(body) = body.collect().await;
    let bytes = body.to_bytes();
    let _charge = MemoryCharge::new(connection, bytes.len());
    hyper::Response::from_parts(head, Full::new(ChargedBytes { bytes, _charge }))
}

/// Bytes that are counted against a connection until they are dropped.
pub(crate) struct ChargedBytes {
    bytes: Bytes,
    _charge: MemoryCharge,
}

impl Buf for ChargedBytes {
    fn remaining(&self) -> usize {
        self.bytes.remaining()
    }

    fn chunk(&self) -> &[u8] {
        self.bytes.chunk()
    }

    fn advance(&mut self, count: usize) {
        self.bytes.advance(count);
    }
}
