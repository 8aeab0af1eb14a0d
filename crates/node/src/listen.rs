//! Listening ports.

use std::io::ErrorKind;
use std::net::SocketAddr;

use anyhow::{Context, Result, anyhow};
use tokio::net::{self, TcpListener, TcpSocket};

const BACKLOG: u32 = 1024;

/// `setting` is the name under `[listen]` that would choose another address.
pub(crate) async fn bind(address: &str, setting: &str) -> Result<TcpListener> {
    let mend = format!("set `{setting}` under [listen] to");
    let resolved = net::lookup_host(address).await.ok().and_then(|mut found| found.next());
    let resolved = resolved.with_context(|| format!("cannot resolve `{address}`; {mend} host:port"))?;
    listen(resolved).map_err(|error| match error.kind() {
        ErrorKind::AddrInUse => anyhow!("{address} is in use; stop what is using it, or {mend} a free port"),
        _ => anyhow!("cannot listen on {address}: {error}; {mend} an address of this machine"),
    })
}

fn listen(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // Accepted sockets inherit this.
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}
