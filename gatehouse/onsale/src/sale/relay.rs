//! Puts one lane's users, or one site's gateways, at their distance from each node. The client library connects to a relay on loopback, which
//! holds every byte for half the round trip in each direction.

use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use tess_protocol::{Network, SubnetId};
use tokio::io::copy_bidirectional_with_sizes;
use tokio::net::{TcpListener, TcpStream, lookup_host};

use crate::delay::Delayed;

const BUFFER_BYTES: usize = 64 << 10;

/// Starts a relay for each node of the subnet, on the current runtime. Returns the network with the relays' addresses.
pub(crate) async fn start(
    network: &Network,
    subnet: SubnetId,
    site: usize,
    round_trip_to: impl Fn(usize) -> Duration,
) -> io::Result<Network> {
    let mut network = network.clone();
    for (index, member) in network.subnets[usize::from(subnet.0)].members.iter_mut().enumerate() {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let node = std::mem::replace(&mut member.addresses.api, listener.local_addr()?.to_string());
        let round_trip = round_trip_to(index);
        tokio::spawn(async move {
            while let Ok((client, _)) = listener.accept().await {
                tokio::spawn(relay(client, node.clone(), site, round_trip));
            }
        });
    }
    Ok(network)
}

/// If it fails, the client sees its connection close, and dials again.
async fn relay(mut client: TcpStream, node: String, site: usize, round_trip: Duration) -> io::Result<()> {
    client.set_nodelay(true)?;
    let address = lookup_host(node).await?.find(|it| it.is_ipv4()).ok_or(io::ErrorKind::NotFound)?;
    let mut node = Delayed::connect(site as u32, address, round_trip, false).await?;
    copy_bidirectional_with_sizes(&mut client, &mut node, BUFFER_BYTES, BUFFER_BYTES).await.map(drop)
}
