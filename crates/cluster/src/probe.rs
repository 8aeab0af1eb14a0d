//! Asks a node for its status or metrics, without an async runtime. Asking and hearing are apart, so that many nodes
//! can be asked within one round trip.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use tess_protocol::api::Status;

const TIMEOUT: Duration = Duration::from_secs(5);
const REPLY_BYTES_MAX: u64 = 1 << 20;

pub(crate) struct Probe(TcpStream);

impl Probe {
    pub(crate) fn send(port: &str, path: &str) -> Result<Self> {
        let address = port.to_socket_addrs()?.next().with_context(|| format!("cannot resolve {port}"))?;
        let mut socket = TcpStream::connect_timeout(&address, TIMEOUT)?;
        socket.set_read_timeout(Some(TIMEOUT))?;
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())?;
        Ok(Self(socket))
    }

    pub(crate) fn status(self) -> Result<Status> {
        Ok(serde_json::from_str(&self.body()?)?)
    }

    pub(crate) fn metrics(self) -> Result<BTreeMap<String, u64>> {
        let sample = |line: &str| {
            let (name, value) = line.rsplit_once(' ')?;
            Some((name.to_owned(), value.parse().ok()?))
        };
        Ok(self.body()?.lines().filter_map(sample).collect())
    }

    fn body(self) -> Result<String> {
        let mut reply = String::new();
        self.0.take(REPLY_BYTES_MAX).read_to_string(&mut reply)?;
        let (_, body) = reply.split_once("\r\n\r\n").context("the reply is not HTTP")?;
        Ok(body.to_owned())
    }
}
