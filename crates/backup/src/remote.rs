//! A running node, through its admin port.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::sync::OnceLock;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use borsh::BorshDeserialize;
use tess_protocol::epoch::EpochChange;
use tess_protocol::limits::FRAME_BYTES_MAX;
use tess_protocol::{Certificate, SubnetId, decode, encode};
use tess_replica::PeerMessage;
use tess_state::{SnapshotRequest, SnapshotResponse};

use crate::copy::Source;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);
const READ_TIMEOUT: Duration = Duration::from_secs(30);
const OK: &[u8] = b"HTTP/1.0 200";

pub(crate) struct Remote<'a> {
    address: &'a str,
    /// Every piece comes from the address that answered first.
    answered: OnceLock<SocketAddr>,
}

impl<'a> Remote<'a> {
    pub(crate) fn new(address: &'a str) -> Self {
        Self { address, answered: OnceLock::new() }
    }

    fn ask(&self, question: &PeerMessage) -> Result<PeerMessage> {
        let answer = self.post("/snapshot", &encode(question));
        answer.with_context(|| format!("no snapshot from the admin port {}", self.address))
    }

    /// The newest of the offers with which the node answers this question.
    pub(crate) fn newest_offer(&self, question: &PeerMessage) -> Result<Option<Certificate>> {
        let PeerMessage::Snapshots(offers) = self.ask(question)? else {
            bail!("the node answered another question");
        };
        Ok(offers.into_iter().max_by_key(|offer| offer.header.height))
    }

    /// The proof of the subnet's newest epoch, if the node has one.
    pub(crate) fn epoch_proof(&self, subnet: SubnetId) -> Result<Option<EpochChange>> {
        let changes: Vec<EpochChange> = self
            .post("/epochs", &[])
            .with_context(|| format!("no epochs from the admin port {}", self.address))?;
        Ok(changes.into_iter().find(|change| change.subnet() == subnet))
    }

    /// The protocol version that the node says it runs.
    pub(crate) fn version(&self) -> Result<u16> {
        let read = || {
            let metrics = String::from_utf8(self.exchange("/metrics", &[])?)?;
            let version = metrics.lines().find_map(|line| line.strip_prefix("tess_protocol_version "));
            anyhow::Ok(version.context("its metrics name none")?.parse()?)
        };
        read().with_context(|| format!("no protocol version from the admin port {}", self.address))
    }

    fn post<T: BorshDeserialize>(&self, path: &str, body: &[u8]) -> Result<T> {
        Ok(decode(&self.exchange(path, body)?)?)
    }

    fn exchange(&self, path: &str, body: &[u8]) -> Result<Vec<u8>> {
        let mut socket = match self.answered.get() {
            Some(address) => TcpStream::connect_timeout(address, CONNECT_TIMEOUT)?,
            None => tess_net::connect_blocking(self.address, CONNECT_TIMEOUT)?,
        };
        _ = self.answered.set(socket.peer_addr()?);
        socket.set_read_timeout(Some(READ_TIMEOUT))?;
        let head = format!(
            "POST {path} HTTP/1.0\r\nAccept-Encoding: identity\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        socket.write_all(&[head.as_bytes(), body].concat())?;
        let mut reply = Vec::new();
        socket.take(FRAME_BYTES_MAX as u64).read_to_end(&mut reply)?;
        let end = reply.windows(4).position(|bytes| bytes == b"\r\n\r\n").context("its reply is not HTTP")?;
        let body = &reply[end + 4..];
        ensure!(reply.starts_with(OK), "it says: {}", String::from_utf8_lossy(body).trim());
        Ok(body.into())
    }
}

impl Source for Remote<'_> {
    fn certificate(&mut self) -> Result<Certificate> {
        let newest = self.newest_offer(&PeerMessage::FetchSnapshots)?;
        newest.context("the node has no certified state yet; wait until it serves")
    }

    fn serve(&mut self, request: SnapshotRequest) -> Result<SnapshotResponse> {
        match self.ask(&PeerMessage::FetchPiece(request))? {
            PeerMessage::Piece(piece) => Ok(piece),
            _ => bail!("the node answered another question"),
        }
    }
}
