//! The governors, the resharing ceremony and the operators of a subnet that changes its epoch.
//!
//! A seat keeps its number. Once some node has entered the new epoch, a newcomer takes that number on an empty disk, and the
//! leaver restarts under a new one.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tess_client::{Client, Reading, Receipt};
use tess_crypto::{Hash, SecretKey, threshold};
use tess_failpoints::probe;
use tess_protocol::directory::{Action, ORDER, Ownership, SignedOrder};
use tess_protocol::epoch::{ACTIVATE, Activation, Change, EpochChange, Membership, Resharing};
use tess_protocol::introduction::{JOIN, Join, SubnetGenesis, joining_key};
use tess_protocol::keys::KeyRange;
use tess_protocol::{
    CellId, Epoch, Identity, Network, NodeId, PROTOCOL_VERSION, Proof, SignedCall, Subnet, SubnetId,
    TenantId, decode, encode,
};
use tess_replica::PeerMessage;

use crate::key_store::MemoryKeyStore;
use crate::nemesis::members;
use crate::node::Node;
use crate::threads::Happening;
use crate::world::OPERATOR_SEED;
use crate::{Sim, Ticket};

/// The steps of a handover, as one node passes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum HandoverStep {
    Ordered,
    /// The last block is notarized.
    Notarized,
    /// It is final, and the node has no proof of that.
    Final,
    /// The node has that proof, and still has its old shares.
    Proven,
}

impl HandoverStep {
    pub(crate) const ALL: [Self; 4] = [Self::Ordered, Self::Notarized, Self::Final, Self::Proven];
}

/// What the governors have last ordered for one subnet.
pub(crate) struct Ordered {
    chain: Ownership,
    subnet: Subnet,
    identities: Vec<Identity>,
    /// The operator's calls that gave the orders, and activated them.
    calls: Vec<SignedCall>,
}

/// See [`Sim::safe_copies`].
pub struct SafeCopies(Vec<MemoryKeyStore>);

/// Holds only the subnets for which something has been ordered.
pub(crate) type Orders = BTreeMap<SubnetId, Ordered>;

impl Ordered {
    /// Gives all seats new shares, and the `replaced` ones new keys.
    fn reshare(&mut self, replaced: &[NodeId]) -> Resharing {
        let (network, id, epoch) =
            (self.identities[0].network, self.identities[0].node.subnet, self.subnet.epoch);
        let seed = |purpose: &str, seat: usize| Hash::of(&encode(&(purpose, id, epoch, seat))).0;
        let old = Vec::from_iter(self.identities.iter().map(|identity| identity.certifying.clone()));
        let (beacon, beacon_shares) = threshold::deal(seed("beacon", 0), old.len(), self.subnet.faults() + 1);
        let (certifying, shares) =
            threshold::deal_again(seed("certifying", 0), &self.subnet.certifying, &old);
        (self.subnet.beacon, self.subnet.certifying) = (beacon, certifying);
        for (seat, (identity, member)) in self.identities.iter_mut().zip(&mut self.subnet.members).enumerate()
        {
            (identity.beacon, identity.certifying) = (beacon_shares[seat].clone(), shares[seat].clone());
            if replaced.contains(&identity.node) {
                [identity.voting, identity.link] =
                    ["voting", "link"].map(|key| SecretKey::from_seed(seed(key, seat)));
                (member.voting, member.link) = (identity.voting.public(), identity.link.public());
            }
        }
        let result = Resharing {
            network,
            subnet: id,
            epoch,
            membership: Membership::of(&self.subnet),
            sign_offs: Vec::new(),
        };
        Resharing {
            sign_offs: self.identities.iter().map(|identity| result.sign(&identity.voting)).collect(),
            ..result
        }
    }
}

impl Node {
    /// The newest epoch of its subnet that it has a proof of.
    pub(crate) fn known_epoch(&self) -> Epoch {
        self.keys.epoch_of(self.identity.node.subnet)
    }
}

impl Sim {
    /// Orders and activates the subnet's next epoch, and returns its number. The nodes that are `replaced` get newcomers, and all get
    /// new shares. Without that list nothing changes, as in an order for the present version.
    ///
    /// # Panics
    /// If the last handover is still [under way](Self::is_handing_over).
    pub fn begin_handover(&mut self, subnet: u16, replaced: Option<&[usize]>) -> Epoch {
        assert!(!self.is_handing_over(subnet), "one handover at a time");
        let (id, seats) = (SubnetId(subnet), members(self, subnet));
        self.ordered(id);
        let ordered = self.orders.get_mut(&id).expect("it has just been entered");
        let epoch = Epoch(ordered.chain.orders as u32 + 1);
        ordered.subnet.epoch = epoch;
        ordered.identities.iter_mut().for_each(|identity| identity.epoch = epoch);
        let replaced =
            replaced.map(|nodes| Vec::from_iter(nodes.iter().map(|node| self.nodes[*node].identity.node)));
        let resharing = replaced.map(|replaced| ordered.reshare(&replaced));
        for (node, identity) in self.nodes[seats].iter().zip(&ordered.identities) {
            if resharing.is_some() && node.identity.link.public() == identity.link.public() {
                node.keys.contents().identities.push(identity.clone());
            }
        }

        let change = if resharing.is_some() {
            Change::Roster(ordered.subnet.members.clone())
        } else {
            Change::Version(PROTOCOL_VERSION)
        };
        let action = Action::NextEpoch { only_on: Some(id), change: Some(change) };
        self.send_order(id, action);
        self.govern(id, ACTIVATE, &encode(&Activation { epoch, resharing }));
        epoch
    }

    /// Sends subnet `to` the order that adds one of the [later subnets](crate::Setup::later_subnets).
    pub fn add_subnet(&mut self, added: u16, to: u16) -> Ticket<Receipt> {
        let membership = Membership::of(&self.network.subnets[usize::from(added)]);
        let mut founding = Resharing {
            network: self.network.id,
            subnet: SubnetId(added),
            epoch: Epoch::FIRST,
            membership,
            sign_offs: Vec::new(),
        };
        founding.sign_offs = self.nodes[members(self, added)]
            .iter()
            .map(|node| founding.sign(&node.identity.voting))
            .collect();
        self.send_order(SubnetId(to), Action::AddSubnet(Box::new(founding)))
    }

    /// Gives an added subnet its governors, with the proof of a subnet that has taken the order.
    pub fn join(&mut self, added: u16, from: u16) -> Ticket<Receipt> {
        let id = SubnetId(added);
        let read =
            self.begin_read(&self.operator(), SubnetId(from), vec![KeyRange::only(SubnetGenesis::key(id))]);
        let Reading { certificate, witness, pages, .. } = self.wait(&read);
        for (_, row) in &pages[0].entries {
            self.ordered(id).chain = decode::<SubnetGenesis>(row).expect("the row is certified").governors;
        }
        let join = Join {
            genesis: Proof { certificate, witness },
            added: Join::added_up_to(id, &self.network_known_to(members(self, added).start)),
        };
        let sender = Client::newcomer(joining_key()).with_salts_from(0);
        self.begin_call(&sender, CellId::manager(id, TenantId::OPERATOR), JOIN, &join)
    }

    /// What a node finds in its network file and its key store.
    pub(crate) fn network_known_to(&self, number: usize) -> Arc<Network> {
        let mut network = self.network.clone();
        if self.setup.later_subnets > 0 {
            let (network, in_file) =
                (Arc::make_mut(&mut network), self.setup.subnets - self.setup.later_subnets);
            network
                .subnets
                .truncate(in_file.max(self.nodes[number].keys.contents().last_subnet.0 + 1).into());
            network.added = network.subnets.len() - usize::from(in_file);
        }
        network
    }

    fn ordered(&mut self, id: SubnetId) -> &mut Ordered {
        let seats = members(self, id.0);
        self.orders.entry(id).or_insert_with(|| Ordered {
            chain: Ownership::sole(self.network.operator),
            subnet: self.network.subnets[usize::from(id.0)].clone(),
            identities: self.nodes[seats].iter().map(|node| node.identity.clone()).collect(),
            calls: Vec::new(),
        })
    }

    fn send_order(&mut self, id: SubnetId, action: Action) -> Ticket<Receipt> {
        let (network, chain) = (self.network.id, &mut self.ordered(id).chain);
        let order = chain.next_order(network, TenantId::OPERATOR, action);
        (chain.orders, chain.last_order) = (order.number, order.hash());
        let signed =
            SignedOrder { approvals: vec![order.approve(&SecretKey::from_seed(OPERATOR_SEED))], order };
        self.govern(id, ORDER, &encode(&signed))
    }

    fn govern(&mut self, id: SubnetId, method: &str, args: &[u8]) -> Ticket<Receipt> {
        let call = self.sign(&self.operator(), CellId::manager(id, TenantId::OPERATOR), method, args);
        self.ordered(id).calls.push(call.clone());
        self.send(&self.operator(), call)
    }

    /// Orders that the handover which has been begun is called off, and waits for the answer.
    pub fn call_off_handover(&mut self, subnet: u16) -> Receipt {
        let id = SubnetId(subnet);
        let order = self.send_order(id, Action::NextEpoch { only_on: Some(id), change: None });
        self.wait(&order)
    }

    /// Gives a subnet that has been restored from before its first order all of them again.
    pub fn submit_again(&mut self, subnet: u16) {
        for call in self.ordered(SubnetId(subnet)).calls.clone() {
            self.send_to(members(self, subnet).start, call);
            self.run_for(Duration::from_secs(2));
        }
    }

    /// The same, and waits until some node has entered that epoch.
    pub fn hand_over(&mut self, subnet: u16, replaced: Option<&[usize]>) -> Epoch {
        let epoch = self.begin_handover(subnet, replaced);
        let is_done = self.run_until(Duration::from_secs(30), |sim| !sim.is_handing_over(subnet));
        assert!(is_done, "progress: no node has entered epoch {epoch}\n{}", self.describe());
        epoch
    }

    /// Whether no node has yet entered the last epoch that was ordered.
    pub fn is_handing_over(&self, subnet: u16) -> bool {
        let first = &self.nodes[members(self, subnet).start].identity;
        self.orders.get(&SubnetId(subnet)).is_some_and(|ordered| ordered.subnet.epoch > first.epoch)
    }

    pub fn fill_key_folder(&mut self, nodes: impl IntoIterator<Item = usize>, is_full: bool) {
        nodes.into_iter().for_each(|number| self.nodes[number].keys.contents().is_full = is_full);
    }

    /// An operator's copies of the key folders of all nodes.
    pub fn safe_copies(&self) -> SafeCopies {
        SafeCopies(self.nodes.iter().map(|node| node.keys.fork()).collect())
    }

    /// Gives stopped nodes their key folders back as they were.
    pub fn put_back(&mut self, nodes: impl IntoIterator<Item = usize>, copies: &SafeCopies) {
        nodes.into_iter().for_each(|number| self.nodes[number].keys = Arc::new(copies.0[number].fork()));
    }

    /// The proof of its subnet's epoch, which a node shows to anyone who asks.
    pub fn epoch_proof(&self, number: usize) -> Option<EpochChange> {
        let node = &self.nodes[number];
        node.keys.contents().changes.get(&node.identity.node.subnet).cloned()
    }

    /// Rule `epoch.links`. Anyone can do this, with no key.
    pub fn show_as_stranger(&mut self, nodes: impl IntoIterator<Item = usize>, change: &EpochChange) {
        let message = Arc::new(encode(&PeerMessage::EpochChange(Arc::new(change.clone()))));
        for number in nodes {
            self.schedule_for(
                number,
                self.now,
                Happening::Injected(self.nodes[number].identity.node, message.clone()),
            );
        }
    }

    /// The first epoch of each set of shares that a node holds.
    pub fn shares_of(&self, number: usize) -> Vec<Epoch> {
        self.nodes[number].keys.contents().identities.iter().map(|identity| identity.epoch).collect()
    }

    /// How far a running node is in its subnet's handover, if one is under way.
    pub(crate) fn handover_step(&self, number: usize) -> Option<HandoverStep> {
        let node = &self.nodes[number];
        let subnet = node.identity.node.subnet;
        let ordered = self.orders.get(&subnet).filter(|_| node.process.is_some())?;
        let (newest, known) = (self.observer.epoch(subnet), node.known_epoch());
        if self.observer.has_notarized_last_block(subnet) {
            Some(HandoverStep::Notarized)
        } else if newest < ordered.subnet.epoch {
            Some(HandoverStep::Ordered)
        } else if known < newest {
            Some(HandoverStep::Final)
        } else {
            let has_old_shares = self.shares_of(number).iter().filter(|first| **first <= known).count() > 1;
            has_old_shares.then_some(HandoverStep::Proven)
        }
    }

    /// Counts the step of a handover, if any, at which this node is about to lose power.
    pub(crate) fn probe_power_cut(&self, number: usize) {
        match self.handover_step(number) {
            Some(HandoverStep::Ordered) => probe!("epochs: power is cut between an order and its last block"),
            Some(HandoverStep::Notarized) => {
                probe!("epochs: power is cut while a last block is notarized but not final")
            }
            Some(HandoverStep::Final) => {
                probe!("epochs: power is cut between a final last block and its proof")
            }
            Some(HandoverStep::Proven) => {
                probe!("epochs: power is cut between the proof and the erasure of old shares")
            }
            None => {}
        }
    }

    /// A node has entered this epoch of its subnet.
    pub(crate) fn seat_newcomers(&mut self, subnet: SubnetId, epoch: Epoch) {
        let is_first = |ordered: &&Ordered| ordered.subnet.epoch == epoch && self.is_handing_over(subnet.0);
        let Some(ordered) = self.orders.get(&subnet).filter(is_first) else { return };
        for (number, identity) in members(self, subnet.0).zip(ordered.identities.clone()) {
            if self.nodes[number].identity.link.public() == identity.link.public() {
                self.nodes[number].identity = identity;
                continue;
            }
            let (was_running, leaver) = (self.nodes[number].process.is_some(), self.nodes.len());
            self.kill([number]);
            let old = &mut self.nodes[number];
            probe!("epochs: a liar is retired, and runs on", was_running && old.lie.is_some());
            let leavers = std::mem::take(&mut old.leavers).into_iter().chain([leaver]).collect();
            let newcomer = Node {
                leavers,
                twin: old.twin.take(),
                saved_disk: Some(Default::default()),
                saved_in: epoch,
                ..Node::new(identity)
            };
            let old = std::mem::replace(old, newcomer);
            self.nodes.push(old);
            self.start([number, leaver].into_iter().filter(|_| was_running));
        }
    }

    /// The newest epoch of a subnet that a node has kept the proof of.
    pub fn known_epoch(&self, number: usize, subnet: u16) -> Epoch {
        self.nodes[number].keys.epoch_of(SubnetId(subnet))
    }

    /// Rule `epoch.links`. Whether each of two machines takes the other for the holder of its seat. If not, they show each other
    /// the changes that they know, as real nodes do after a failed handshake.
    pub(crate) fn shake_hands(&mut self, pair: [usize; 2]) -> bool {
        let accepts = |host: usize, guest: usize| {
            let Identity { node, link, .. } = &self.nodes[guest].identity;
            let listed = self.nodes[host].process.as_ref().and_then(|process| process.network.member(*node));
            listed.is_none_or(|member| member.link == link.public())
        };
        let [a, b] = pair;
        if self.orders.is_empty() || accepts(a, b) && accepts(b, a) {
            return true;
        }
        for (from, to) in [(a, b), (b, a)] {
            for subnet in pair.map(|node| self.nodes[node].identity.node.subnet) {
                let change = self.nodes[from].keys.contents().changes.get(&subnet).cloned();
                if let Some(change) =
                    change.filter(|it| it.config.epoch > self.nodes[to].keys.epoch_of(subnet))
                    && self.nodes[from].process.is_some()
                {
                    let message = Arc::new(encode(&PeerMessage::EpochChange(Arc::new(change))));
                    let arrival =
                        self.now + Duration::from_micros(3 * self.setup.link_model.latency_us.end());
                    self.schedule_for(
                        to,
                        arrival,
                        Happening::Injected(self.nodes[to].identity.node, message),
                    );
                }
            }
        }
        false
    }
}
