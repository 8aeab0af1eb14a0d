//! The public port. Every connection begins as HTTP, and may go on as a WebSocket.

mod connection;
mod http;
mod socket;

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::FutureExt;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use rustls::ServerConfig;
use rustls::crypto::aws_lc_rs;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use socket2::{SockRef, TcpKeepalive};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::TlsAcceptor;

pub(crate) use self::connection::Clients;
use self::http::Visit;
pub(crate) use self::http::{Reply, reply};
use crate::crowd::{Charged, Crowd, Guest};
use crate::shell::Shell;
use crate::{ApiTls, listen};

/// For half-read requests and unread responses, over all clients.
pub(crate) const BUFFERS_BYTES_MAX: usize = 256 << 20;

const HEAD_BYTES_MAX: usize = 32 << 10;

/// After this long in silence, the kernel asks whether the client is still there.
const QUIET_MAX: Duration = Duration::from_secs(60);

trait Duplex: AsyncRead + AsyncWrite + Unpin {}

impl<S: AsyncRead + AsyncWrite + Unpin> Duplex for S {}

/// With TLS or without.
type Socket = Box<dyn Duplex>;

pub(crate) fn tls_acceptor(files: &ApiTls) -> Result<TlsAcceptor> {
    let chain = CertificateDer::pem_file_iter(&files.certificate).and_then(Iterator::collect);
    let chain = chain.with_context(|| format!("no PEM certificates in {}", files.certificate.display()))?;
    let key = PrivateKeyDer::from_pem_file(&files.key)
        .with_context(|| format!("no PEM private key in {}", files.key.display()))?;
    let config = ServerConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(chain, key)
        .context("the certificate and the key under [api_tls] do not belong together")?;
    Ok(Arc::new(config).into())
}

pub(crate) async fn serve(
    shell: Rc<Shell>,
    crowd: Rc<Crowd>,
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
) {
    loop {
        let (socket, from) = listen::accept(&shell, &listener).await;
        crowd.admit(|guest| {
            visit(shell.clone(), guest, socket, tls.clone()).map(move |ended| {
                ended.inspect_err(|error| tracing::debug!(%from, "lost a client: {error:#}"))
            })
        });
    }
}

async fn visit(
    shell: Rc<Shell>,
    guest: Rc<Guest>,
    socket: TcpStream,
    tls: Option<TlsAcceptor>,
) -> Result<()> {
    SockRef::from(&socket).set_tcp_keepalive(&TcpKeepalive::new().with_time(QUIET_MAX))?;
    let socket = Charged { socket, guest: guest.clone() };
    let socket: Socket = match tls {
        Some(tls) => Box::new(Box::pin(tls.accept(socket)).await?),
        None => Box::new(socket),
    };

    let visit = Rc::new(Visit { shell, guest, upgraded: Cell::new(false) });
    let service = service_fn(|request| {
        let visit = visit.clone();
        Box::pin(async move { Ok::<_, Infallible>(visit.answer(request).await) })
    });
    let http =
        http1::Builder::new().max_buf_size(HEAD_BYTES_MAX).serve_connection(TokioIo::new(socket), service);
    let rest = http.without_shutdown().await?;
    let mut socket = rest.io.into_inner();
    if visit.upgraded.get() {
        Box::pin(socket::serve(&visit.shell, visit.guest.clone(), socket, rest.read_buf.into())).await;
    } else {
        socket.shutdown().await?;
    }
    Ok(())
}
