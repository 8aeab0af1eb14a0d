//! The PROXY protocol, by which a balancer says whose connection it passes on.

use std::cell::Cell;
use std::io;
use std::net::SocketAddr;

use proxy_header::{ParseConfig, ProxyHeader};
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

use crate::Prefix;
use crate::handshake::HANDSHAKE_TIMEOUT;

/// The shortest header of version 1. That of version 2 has one byte more, and ends in the length of the rest.
const START_BYTES: usize = 15;
const TEXT_BYTES_MAX: usize = 107;
const BINARY_BYTES_MAX: usize = 2_048;

/// The addresses that are believed about their clients' addresses.
#[derive(Clone, Debug, Default)]
pub struct Proxies {
    /// Their connections must begin with a header of the PROXY protocol.
    pub tcp: Vec<Prefix>,
    /// Their requests may name a client in `Forwarded` or `X-Forwarded-For`.
    pub http: Vec<Prefix>,
}

/// Reads a proxy's header, and returns the socket with its client's address, unless no good header comes in time.
pub(crate) async fn past_header(
    mut socket: TcpStream,
    proxy: SocketAddr,
    bad_headers: &Cell<u64>,
) -> Option<(std::net::TcpStream, SocketAddr)> {
    match timeout(HANDSHAKE_TIMEOUT, read_client(&mut socket)).await.ok()? {
        Ok(client) => return Some((socket.into_std().ok()?, client.unwrap_or(proxy))),
        // A balancer's check of the port closes it without a word.
        Err(error) if error.kind() == io::ErrorKind::Other => {
            bad_headers.update(|count| count + 1);
            if bad_headers.get().is_power_of_two() {
                let from = proxy.ip();
                tracing::warn!(
                    "{from} is under `proxies`, but sent no header of the PROXY protocol: {error}"
                );
            }
        }
        Err(_) => {}
    }
    None
}

/// Reads past a header if the connection begins with one, as a balancer's check of an admin port may.
pub(crate) async fn skip_any_header(socket: &mut TcpStream) -> io::Result<()> {
    let mut start = [0; 3];
    socket.peek(&mut start).await?;
    if matches!(&start, b"PRO" | b"\r\n\r") {
        read_client(socket).await?;
    }
    Ok(())
}

/// Reads a header of either version, and nothing after it. It names no client if the connection is the proxy's own.
async fn read_client(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<Option<SocketAddr>> {
    let mut header = vec![0; START_BYTES];
    socket.read_exact(&mut header).await?;
    if header.starts_with(b"PROXY ") {
        while !header.ends_with(b"\r\n") && header.len() < TEXT_BYTES_MAX {
            header.push(socket.read_u8().await?);
        }
    } else if header.starts_with(b"\r\n\r\n\0") {
        header.push(socket.read_u8().await?);
        let rest = usize::from(u16::from_be_bytes([header[START_BYTES - 1], header[START_BYTES]]));
        header.resize(BINARY_BYTES_MAX.min(header.len() + rest), 0);
        socket.read_exact(&mut header[START_BYTES + 1..]).await?;
    }
    let (header, _) = ProxyHeader::parse(&header, ParseConfig::default()).map_err(io::Error::other)?;
    Ok(header.proxied_address().map(|proxied| proxied.source))
}

#[cfg(test)]
mod tests {
    use super::*;

    const SIGNATURE: &[u8] = b"\r\n\r\n\0\r\nQUIT\n";

    #[tokio::test]
    async fn both_versions_give_the_client_and_leave_what_follows() {
        let binary = [SIGNATURE, &[0x21, 0x11, 0, 12, 192, 0, 2, 7, 10, 0, 0, 1, 0, 99, 1, 187]].concat();
        for (header, client) in [
            (&b"PROXY TCP4 192.0.2.7 10.0.0.1 99 443\r\n"[..], Some("192.0.2.7:99")),
            (b"PROXY TCP6 2001:db8::7 ::1 99 443\r\n", Some("[2001:db8::7]:99")),
            (b"PROXY UNKNOWN\r\n", None),
            (&binary, Some("192.0.2.7:99")),
            (&[SIGNATURE, &[0x20, 0, 0, 0]].concat(), None),
        ] {
            let mut socket = &[header, b"GET"].concat()[..];

            assert_eq!(read_client(&mut socket).await.unwrap(), client.map(|it| it.parse().unwrap()));
            assert_eq!(socket, b"GET");
        }
    }

    #[tokio::test]
    async fn anything_else_is_refused_within_a_bound() {
        for start in [
            &b"GET /v1/status HTTP/1.1\r\n"[..],
            b"PROXY TCP4 ",
            &[SIGNATURE, &[0x21, 0x11, 255, 255]].concat(),
        ] {
            let mut socket = start.chain(tokio::io::repeat(b'1'));

            assert!(read_client(&mut socket).await.is_err());
        }
    }
}
