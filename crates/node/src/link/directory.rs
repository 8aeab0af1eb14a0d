//! **`epoch.links`.** The keys and addresses that links go by, and how two nodes bring each other up to date when they cannot link.
//!
//! A node that has missed a handover may have the wrong link keys or the wrong protocol version. So changes of epoch also travel
//! outside links, in the clear. They are certified, and this exchange must be the same in every release.
//!
//! A node links only with the keys of each subnet's newest epoch. Two nodes that cannot link show each other
//! their subnets' changes in the clear, in a form that no release may alter.

use std::sync::{Arc, Mutex};

use anyhow::{Result, ensure};
use tess_protocol::epoch::EpochChange;
use tess_protocol::{Network, PROTOCOL_VERSION, SubnetId, decode, encode};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::lock;

/// No hello begins with this byte.
const MAGIC: u8 = 0xe0;
/// Two changes of the largest subnets fit.
const EXCHANGE_BYTES_MAX: u32 = 128 << 10;

type Changes = Vec<Arc<EpochChange>>;

/// What the replica has last said of the subnets' epochs. The links and the connector share it.
#[derive(Clone)]
pub(crate) struct PeerDirectory(Arc<Mutex<(Arc<Network>, Changes)>>);

impl PeerDirectory {
    pub(crate) fn new(network: Arc<Network>) -> Self {
        Self(Arc::new(Mutex::new((network, Vec::new()))))
    }

    pub(super) fn network(&self) -> Arc<Network> {
        lock(&self.0).0.clone()
    }

    pub(super) fn replace(&self, network: Arc<Network>, changes: Changes) {
        *lock(&self.0) = (network, changes);
    }

    /// Shows the other end the changes of these `subnets`, and returns its protocol version and those of its own that are news and genuine.
    pub(super) async fn ask(&self, mut socket: TcpStream, subnets: [SubnetId; 2]) -> Result<(u16, Changes)> {
        self.send(&mut socket, subnets).await?;
        let (version, _, changes) = receive(&mut socket).await?;
        Ok((version, self.news_among(changes)))
    }

    /// The other end of [`Self::ask`].
    pub(super) async fn answer(&self, mut socket: TcpStream) -> Result<Changes> {
        let (_, subnets, changes) = receive(&mut socket).await?;
        self.send(&mut socket, subnets).await?;
        Ok(self.news_among(changes))
    }

    async fn send(&self, socket: &mut TcpStream, subnets: [SubnetId; 2]) -> Result<()> {
        let mut changes = lock(&self.0).1.clone();
        changes.retain(|change| subnets.contains(&change.subnet()));
        Ok(socket.write_all(&encode(&(MAGIC, encode(&(PROTOCOL_VERSION, subnets, changes))))).await?)
    }

    fn news_among(&self, mut changes: Changes) -> Changes {
        let network = self.network();
        let is_later = |change: &EpochChange| {
            network.subnet(change.subnet()).is_some_and(|it| it.epoch < change.config.epoch)
        };
        changes.truncate(2);
        changes.retain(|change| is_later(change) && change.is_genuine(&network));
        changes
    }
}

/// Whether a caller on the peer port wants that exchange, and no link.
pub(super) async fn is_exchange(socket: &TcpStream) -> bool {
    let mut first = [0];
    socket.peek(&mut first).await.is_ok() && first == [MAGIC]
}

async fn receive(socket: &mut TcpStream) -> Result<(u16, [SubnetId; 2], Changes)> {
    ensure!(socket.read_u8().await? == MAGIC, "it knows nothing of epochs");
    let (length, mut bytes) = (socket.read_u32_le().await?, Vec::new());
    ensure!(length <= EXCHANGE_BYTES_MAX, "it has sent {length} bytes of epochs, which is too much");
    socket.take(length.into()).read_to_end(&mut bytes).await?;
    Ok(decode(&bytes)?)
}
