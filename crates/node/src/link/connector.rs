//! Dials and accepts connections, and hands those whose other end has proved who it is to the replica's thread.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tess_crypto::SecretKey;
use tess_net::Listener;
use tess_protocol::epoch::EpochChange;
use tess_protocol::{Epoch, Network, NodeId};
use tess_replica::{Input, LinkWork, PeerMessage};
use tess_server::{ConnectionTable, Limits};
use tokio::net::TcpStream;
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::{task, time};

use super::connection::{Connection, SILENCE_MAX};
use super::directory::is_exchange;
use super::{Handshaker, PeerDirectory, Stream, misuses_tls};
use crate::addresses;
use crate::mailbox::ShellHandle;

/// A dial waits as long for an answer as an established link does.
const CONNECT_TIME_MAX: Duration = SILENCE_MAX;
/// A peer's other address is dialled too once the first has been silent for this long.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(1200);
const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);

/// A caller does not learn in the handshake that its key is refused. So it suspects that of its first call, and of any within this time of the last.
const REFUSED_WITHIN: Duration = Duration::from_secs(5);

/// A handshake's buffers are bounded by TLS itself, so only their number needs a bound.
const HANDSHAKES_MAX: usize = 512;

/// The limits of the handshakes at the peer port.
pub(crate) fn limits(network: &Network, file: &Network) -> Limits {
    let members = network.subnets.iter().flat_map(|subnet| &subnet.members);
    let addresses = members.flat_map(|member| addresses::of(member, network, file, |it| &it.peer).all());
    let addresses = addresses.filter_map(|address| address.parse::<SocketAddr>().ok());
    Limits {
        connections_max: HANDSHAKES_MAX,
        memory_bytes_max: usize::MAX,
        idle_before_eviction: Duration::ZERO,
        reserved: addresses.map(|address| address.ip().into()).collect(),
        reserved_places: Limits::RESERVED_PLACES,
        queues_handshakes: true,
    }
}

pub(crate) struct Connector {
    shell: ShellHandle,
    directory: PeerDirectory,
    /// The network file, whose addresses may have been edited.
    file: Arc<Network>,
    /// Which of a peer's addresses to dial first.
    first_address: RefCell<BTreeMap<NodeId, usize>>,
    me: NodeId,
    handshaker: Handshaker,
    /// Why each peer could not be reached, since it was last linked. Only a new reason is logged.
    failures: RefCell<BTreeMap<NodeId, String>>,
    called_at: RefCell<BTreeMap<NodeId, Instant>>,
}

impl Connector {
    pub(crate) fn new(
        shell: ShellHandle,
        directory: PeerDirectory,
        file: Arc<Network>,
        me: NodeId,
        link_key: &SecretKey,
    ) -> Result<Rc<Self>> {
        let listed = directory.clone();
        let handshaker = Handshaker::new(directory.network().id, me, link_key, move |node| {
            Some(listed.network().member(node)?.link)
        })?;
        Ok(Rc::new(Self {
            shell,
            directory,
            file,
            first_address: RefCell::default(),
            me,
            handshaker,
            failures: RefCell::default(),
            called_at: RefCell::default(),
        }))
    }

    pub(crate) async fn dial_each(self: Rc<Self>, mut peers: UnboundedReceiver<NodeId>) {
        while let Some(id) = peers.recv().await {
            let connector = self.clone();
            task::spawn_local(async move {
                let failure = connector.dial(id).await.err();
                connector.shell.tell(move |shell| {
                    shell.links.with_peer(id, |peer, common| {
                        if let Some(error) = failure {
                            // Whatever answers at a peer's address can keep the link down anyway, so the peer may as well pay for it.
                            shell.core.feed(Input::LinkWork(id, LinkWork::Handshake));
                            if misuses_tls(&error) {
                                peer.pause();
                            }
                            common.complain(&error);
                        }
                        peer.dial_ended(common.me);
                    });
                });
            });
        }
    }

    /// Fails only if something has answered, and made a bad handshake.
    async fn dial(self: &Rc<Self>, id: NodeId) -> Result<()> {
        let (network, dialled_at) = (self.directory.network(), Instant::now());
        let member = network.member(id).context("it is no peer of ours")?;
        let addresses = addresses::of(member, &network, &self.file, |it| &it.peer).all();
        let Some((place, socket)) = self.connect(id, &addresses).await else { return Ok(()) };
        let address = &addresses[place];
        // Until it proves to be the peer, this may be a stranger at an address that the peer has left.
        self.first_address.borrow_mut().insert(id, place + 1);
        // The peer may have dialled us during a slow look-up.
        let is_linked = self.shell.ask(move |shell| shell.links.with_peer(id, |peer, _| peer.is_linked()));
        let began = Instant::now();
        if is_linked.await.flatten() == Some(false)
            && let Ok(called) = time::timeout(HANDSHAKE_TIME_MAX, self.handshaker.call(socket, id)).await
        {
            if called.is_ok() {
                self.first_address.borrow_mut().insert(id, place);
            }
            let called_before = self.called_at.borrow_mut().insert(id, Instant::now());
            let is_founder = network.subnet(self.me.subnet).is_some_and(|own| own.epoch == Epoch::FIRST);
            if called.is_err()
                || !is_founder && called_before.is_none_or(|at| dialled_at - at < REFUSED_WITHIN)
            {
                task::spawn_local(time::timeout(
                    CONNECT_TIME_MAX * 2,
                    self.clone().exchange_epochs(id, address.clone()),
                ));
            }
            self.hand_over(
                id,
                called.with_context(|| format!("no link to {address}"))?,
                self.me,
                began,
                network.clone(),
            );
        }
        Ok(())
    }

    /// Returns the first of the peer's addresses that answers, by its place in the list.
    async fn connect(&self, id: NodeId, addresses: &[String]) -> Option<(usize, TcpStream)> {
        let first = self.first_address.borrow().get(&id).copied().unwrap_or(0);
        let places = (first..first + addresses.len()).map(|place| place % addresses.len());
        let dial = |place: usize| tess_net::connect(&addresses[place], CONNECT_TIME_MAX);
        let failures = match tess_net::first_to_succeed(places, NEXT_ADDRESS_DELAY, dial).await {
            Ok(connected) => return Some(connected),
            Err(failures) => failures.into_iter(),
        };
        let failure =
            Vec::from_iter(failures.map(|(place, error)| format!("at {}: {error}", addresses[place])))
                .join(", nor ");
        if self.failures.borrow_mut().insert(id, failure.clone()).as_ref() != Some(&failure) {
            tracing::info!("cannot reach node {id} {failure}");
        }
        None
    }

    async fn exchange_epochs(self: Rc<Self>, id: NodeId, address: String) -> Result<()> {
        let socket = tess_net::connect(&address, CONNECT_TIME_MAX).await?;
        let (version, changes) = self.directory.ask(socket, [self.me.subnet, id.subnet]).await?;
        if id.subnet == self.me.subnet {
            self.shell.tell(move |shell| shell.core.feed(Input::PeerVersion(id.index, version)));
        }
        self.show_replica(changes);
        Ok(())
    }

    /// They have been checked, so they come in the node's own name, which has no budget.
    fn show_replica(&self, changes: Vec<Arc<EpochChange>>) {
        for change in changes {
            let input = Input::Peer(self.me, PeerMessage::EpochChange(change));
            self.shell.tell(move |shell| shell.core.feed(input));
        }
    }

    pub(crate) async fn accept(self: Rc<Self>, listener: Listener, limits: Limits) {
        let handshake = move |connection: Rc<tess_server::Connection>, socket| {
            let (connector, from) = (self.clone(), connection.address());
            async move {
                if let Err(error) = connector.answer(socket).await {
                    let refusal = connector.shell.ask(move |shell| {
                        shell.links.common.counters.refused_connections += 1;
                        shell
                            .links
                            .common
                            .complain(&error.context(format!("refused {from} on the peer port")));
                    });
                    refusal.await;
                }
            }
        };
        ConnectionTable::new(limits).accept(listener, handshake).await;
    }

    async fn answer(&self, socket: TcpStream) -> Result<()> {
        // Rule `peers.budget`. A peer is charged only once it has proved who it is, so a stranger cannot use up its budget.
        let within_budget = async |peer| {
            let wait = self.shell.ask(move |shell| shell.core.wait_for(peer)).await.unwrap_or_default();
            if !wait.is_zero() {
                time::sleep(wait).await;
            }
        };
        let answer = async {
            if is_exchange(&socket).await {
                self.show_replica(self.directory.answer(socket).await?);
            } else {
                let (network, began) = (self.directory.network(), Instant::now());
                let (id, stream) = self.handshaker.answer(socket, within_budget).await?;
                self.hand_over(id, stream, id, began, network);
            }
            Ok(())
        };
        time::timeout(HANDSHAKE_TIME_MAX, answer).await.ok().context("its handshake took too long")?
    }

    /// `network` is as it was when the handshake `began`.
    fn hand_over(&self, id: NodeId, stream: Stream, dialler: NodeId, began: Instant, network: Arc<Network>) {
        self.failures.borrow_mut().remove(&id);
        let connection = Connection::new(stream, id, id.subnet == self.me.subnet).map(Box::new);
        self.shell.tell(move |shell| {
            shell.core.feed(Input::LinkWork(id, LinkWork::Handshake));
            match connection {
                Ok(_) if shell.links.is_replaced_since(&network, id) => {}
                Ok(connection) => {
                    _ = shell.links.with_peer(id, |peer, common| {
                        peer.adopt(connection, dialler, began.elapsed(), common)
                    })
                }
                Err(error) => tracing::debug!(peer = %id, %error, "a connection ended"),
            }
        });
    }
}
