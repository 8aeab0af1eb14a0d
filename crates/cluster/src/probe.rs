//! Asks a node for its status, without an async runtime. Asking and hearing are apart, so that many nodes
//! can be asked within one round trip.

use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use tess_protocol::api::Status;

const PATIENCE: Duration = Duration::from_secs(5);
const REPLY_BYTES_MAX: u64 = 1 << 20;

pub(crate) struct Probe(TcpStream);

impl Probe {
    pub(crate) fn send(api: &str) -> Result<Self> {
        let address = api.to_socket_addrs()?.next().with_context(|| format!("cannot resolve {api}"))?;
        let mut socket = TcpStream::connect_timeout(&address, PATIENCE)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        socket.write_all(b"GET /v1/status HTTP/1.0\r\n\r\n")?;
        Ok(Self(socket))
    }

    pub(crate) fn status(self) -> Result<Status> {
        let mut reply = String::new();
        self.0.take(REPLY_BYTES_MAX).read_to_string(&mut reply)?;
        let (_, body) = reply.split_once("\r\n\r\n").context("the reply is not HTTP")?;
        Ok(serde_json::from_str(body)?)
    }
}
