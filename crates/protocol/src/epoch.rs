//! How a subnet changes its members, its shares or its protocol version. See docs/design/epochs.md.
//!
//! The governors' order leaves a [`PendingChange`] in the subnet's state. An [`Activation`] turns that into the next
//! [`EpochConfig`]. The subnet then ends its epoch at a *last block*, whose certificate makes an [`EpochChange`].
//!
//! **`epoch.named`.** Members keep their keys when others are replaced, and the heights above a last block
//! are used twice. So each of the things below names its epoch, and every Ed25519 signature on it covers
//! that. Headers, certificates and calls name no epoch.
//!
//! | What | If it is of another epoch |
//! |---|---|
//! | a message of consensus, for its votes, quorums and reports; a share of a header | it is dropped |
//! | a block. A skip block has its parent's epoch, and a block from before protocol version 10 has epoch 0 | it gets no vote. Two blocks of different epochs prove no equivocation |
//! | a batch | it is dropped, and a block that names it gets no vote |
//! | an endorsement | a maker does not take its slice |
//! | a record of the log | an earlier epoch's mark or quorum is ignored. With a later epoch's, the node does not start |

use std::cmp::Ordering;
use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use tess_crypto::threshold::{Group, SecretShare, Verifier};
use tess_crypto::{Hash, SecretKey, Signature};

use crate::directory::DIRECTORY;
use crate::limits::SUBNET_NODES_MAX;
use crate::{
    Block, Certificate, Epoch, Member, Network, NetworkId, NextEpoch, NodeIndex, NodeSet, Subnet, SubnetId,
    decode, encode,
};

/// A method of the operator's manager, for any one governor or the delegate. Takes an [`Activation`].
pub const ACTIVATE: &str = "activate";

/// Of a member's name, and of each of its addresses.
const TEXT_BYTES_MAX: usize = 128;

/// The keys and addresses of a subnet's members, by seat. It is the public result of a resharing ceremony.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Membership {
    pub members: Vec<Member>,
    pub beacon: Group,
    /// Its `key` is the same in every epoch.
    pub certifying: Group,
}

/// What holds throughout one epoch of one subnet. Releases read each other's, so this encoding must never change.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct EpochConfig {
    /// The number of the order that led to it.
    pub epoch: Epoch,
    pub version: u16,
    /// Absent while the members are still those of the network file, whose addresses may differ between its copies.
    pub membership: Option<Membership>,
}

/// What the governors can order for a subnet's next epoch.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// The next members, by seat. All get new shares, so the present roster renews the shares and nothing else.
    Roster(Vec<Member>),
    /// The next protocol version.
    Version(u16),
}

/// An order that a subnet has taken, and that has not been activated. A later one replaces it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct PendingChange {
    pub epoch: Epoch,
    pub change: Change,
}

/// Begins the handover to the epoch of the [`PendingChange`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Activation {
    pub epoch: Epoch,
    /// A [`Change::Roster`] needs one.
    pub resharing: Option<Resharing>,
}

/// A ceremony's result, under the voting key of every next member. Each signs only once its shares are on its disk.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Resharing {
    pub network: NetworkId,
    pub subnet: SubnetId,
    pub epoch: Epoch,
    pub membership: Membership,
    /// By seat.
    pub sign_offs: Vec<Signature>,
}

/// What one member keeps of a ceremony. It serves from `epoch` until the next ceremony's.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EpochShares {
    pub epoch: Epoch,
    pub membership: Membership,
    pub beacon: SecretShare,
    pub certifying: SecretShare,
}

/// Proves that a subnet has entered an epoch, to anyone who has the network file. This encoding must never change either.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochChange {
    pub config: EpochConfig,
    /// Of the last block of the epoch before.
    pub certificate: Certificate,
    /// That block. A release that cannot decode it can still check its hash.
    last_block: Vec<u8>,
}

/// Why a change is not taken, or not activated. These words are certified, so a change to them is a change of the protocol.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChange {
    #[error(
        "a roster has 1 to {SUBNET_NODES_MAX} members, whose names and addresses have at most {TEXT_BYTES_MAX} bytes"
    )]
    RosterSize,
    #[error("each member needs a voting key and a link key of its own, and not of small order")]
    BadKeys,
    #[error("the subnet has {0} seats, and that cannot change")]
    Seats(usize),
    #[error("one order may replace {0} members at most")]
    TooManyReplaced(usize),
    #[error("the newcomer to seat {0} has a key of a present member")]
    ReusedKey(NodeIndex),
    #[error("the subnet runs protocol version {0}, and cannot go back")]
    Downgrade(u16),
    #[error("the handover to epoch {0} is under way")]
    UnderWay(Epoch),
    #[error("order {0} is not waiting to be activated here")]
    NotPending(Epoch),
    #[error("that is not the result of this order's ceremony")]
    OtherCeremony,
    #[error("the member in seat {0} has not signed the ceremony's result")]
    Unsigned(NodeIndex),
    #[error("the next subnet must have the number {0}")]
    NotNextSubnet(usize),
    #[error(
        "the subnet has been restored, and is in this order's epoch or a later one already. A new change needs an order whose number is above its epoch"
    )]
    Passed,
    #[error("another change of members has been activated since the order was proposed. Propose it again")]
    Outdated,
}

fn require(holds: bool, otherwise: BadChange) -> Result<(), BadChange> {
    holds.then_some(()).ok_or(otherwise)
}

impl Membership {
    /// Under this prefix are the subnets that the governors have added, in order, each as it was founded.
    pub const ADDED_PREFIX: [u8; 2] = [DIRECTORY, 6];

    pub fn added_key(subnet: SubnetId) -> Vec<u8> {
        [Self::ADDED_PREFIX, subnet.0.to_be_bytes()].concat()
    }

    pub fn of(subnet: &Subnet) -> Self {
        let Subnet { members, beacon, certifying, .. } = subnet.clone();
        Self { members, beacon, certifying }
    }

    pub fn digest(&self) -> Hash {
        Hash::of(&encode(self))
    }

    pub fn in_epoch(self, epoch: Epoch) -> Subnet {
        Subnet { epoch, beacon: self.beacon, certifying: self.certifying, members: self.members }
    }
}

impl EpochConfig {
    /// The row of the subnet's present epoch. The first epoch has none.
    pub const KEY: [u8; 2] = [DIRECTORY, 3];
    /// The row of the next, from its activation until the last block of the present one.
    pub const NEXT_KEY: [u8; 2] = [DIRECTORY, 4];
    /// Rule `epoch.called-off`. The row with the time of this epoch's last activation, and with the configurations that have been called off.
    pub const ACTIVATIONS_KEY: [u8; 2] = [DIRECTORY, 25];
    /// Rule `epoch.skipped`. The row with the height of the last first block to which the chain has skipped.
    pub const SKIPPED_KEY: [u8; 2] = [DIRECTORY, 23];

    /// The subnet in this epoch, given the same subnet in any earlier one.
    pub fn subnet(&self, earlier: &Subnet) -> Subnet {
        self.membership.clone().unwrap_or_else(|| Membership::of(earlier)).in_epoch(self.epoch)
    }

    /// What the last block of the epoch before says of this one.
    pub fn announcement(&self) -> NextEpoch {
        NextEpoch { epoch: self.epoch, version: self.version, config: Hash::of(&encode(self)) }
    }
}

impl Change {
    /// Whether any subnet could take this.
    pub fn check_form(&self) -> Result<(), BadChange> {
        let Self::Roster(members) = self else { return Ok(()) };
        let mut texts = members.iter().flat_map(|it| [&it.name, &it.addresses.peer, &it.addresses.api]);
        let fits =
            (1..=SUBNET_NODES_MAX).contains(&members.len()) && texts.all(|it| it.len() <= TEXT_BYTES_MAX);
        require(fits, BadChange::RosterSize)?;
        let keys = members.iter().flat_map(Member::keys).filter(|key| !key.has_small_order());
        require(BTreeSet::from_iter(keys).len() == 2 * members.len(), BadChange::BadKeys)
    }

    /// Rule `epoch.ordered`. Whether a subnet that runs `version` can make this change.
    pub fn check(&self, present: &Subnet, version: u16) -> Result<(), BadChange> {
        let roster = match self {
            Self::Version(next) => return require(*next >= version, BadChange::Downgrade(version)),
            Self::Roster(roster) => roster,
        };
        require(roster.len() == present.members.len(), BadChange::Seats(present.members.len()))?;
        let replaced = present.seats_replaced_by(roster);
        require(replaced.len() <= present.faults(), BadChange::TooManyReplaced(present.faults()))?;
        let taken = BTreeSet::from_iter(present.members.iter().flat_map(Member::keys));
        replaced.iter().try_for_each(|seat| {
            let is_new = roster[usize::from(seat.0)].keys().iter().all(|key| !taken.contains(key));
            require(is_new, BadChange::ReusedKey(seat))
        })
    }
}

impl PendingChange {
    pub const KEY: [u8; 2] = [DIRECTORY, 5];
}

impl Resharing {
    const NAMESPACE: &[u8] = b"tess/resharing";
    const FIRST_WITH_VERSION: u16 = 14;

    /// The sign-off of the member with this voting key.
    pub fn sign(&self, voting: &SecretKey) -> Signature {
        voting.sign(Self::NAMESPACE, &self.message(crate::PROTOCOL_VERSION))
    }

    pub fn is_signed_by(&self, member: &Member, sign_off: &Signature) -> bool {
        let newest = crate::PROTOCOL_VERSION;
        // A subnet may have missed an order that an earlier release's ceremony led to.
        let oldest = if self.epoch == Epoch::FIRST { Self::FIRST_WITH_VERSION - 1 } else { newest };
        (oldest..=newest)
            .rev()
            .any(|version| member.voting.verify(Self::NAMESPACE, &self.message(version), sign_off))
    }

    /// Whether every member signed this founding with a release of that protocol version.
    pub fn is_founded_with(&self, version: u16) -> bool {
        let (members, message) = (&self.membership.members, self.message(version));
        self.sign_offs.len() >= members.len()
            && members
                .iter()
                .zip(&self.sign_offs)
                .all(|(it, sign_off)| it.voting.verify(Self::NAMESPACE, &message, sign_off))
    }

    /// A founding's sign-offs cover the protocol version, for those who cannot reach the new nodes to ask.
    fn message(&self, version: u16) -> Vec<u8> {
        if self.epoch == Epoch::FIRST && version >= Self::FIRST_WITH_VERSION {
            encode(&(self.fingerprint(), version))
        } else {
            encode(&self.fingerprint())
        }
    }

    /// Covers everything but the sign-offs.
    pub fn fingerprint(&self) -> Hash {
        Hash::of(&encode(&(self.network, self.subnet, self.epoch, &self.membership)))
    }

    /// Rule `subnet.added`. Whether this founds a subnet, and all of its members have signed it.
    pub fn check_founding(&self) -> Result<(), BadChange> {
        require(self.epoch == Epoch::FIRST, BadChange::OtherCeremony)?;
        Change::Roster(self.membership.members.clone()).check_form()?;
        self.check(&self.membership.clone().in_epoch(self.epoch))
    }

    /// Rule `epoch.activated`. Whether these keys can follow those of `present`, and every next member has signed them.
    pub fn check(&self, present: &Subnet) -> Result<(), BadChange> {
        let next = self.membership.clone().in_epoch(self.epoch);
        require(
            next.has_fitting_groups() && next.certifying.key == present.certifying.key,
            BadChange::OtherCeremony,
        )?;
        next.everyone().iter().zip(&next.members).try_for_each(|(seat, member)| {
            let sign_off = self.sign_offs.get(usize::from(seat.0));
            let is_signed = sign_off.is_some_and(|it| self.is_signed_by(member, it));
            require(is_signed, BadChange::Unsigned(seat))
        })
    }
}

impl EpochChange {
    pub fn new(config: EpochConfig, certificate: Certificate, last_block: &Block) -> Self {
        Self { config, certificate, last_block: encode(last_block) }
    }

    pub fn subnet(&self) -> SubnetId {
        self.certificate.header.subnet
    }

    /// `None` if the block is of a later release, in a format that this one does not know.
    pub fn last_block(&self) -> Option<Block> {
        decode(&self.last_block).ok().filter(|block: &Block| block.hash() == self.certificate.header.block)
    }

    /// Rule `epoch.checked`. Whether this final block can be on one chain with the last block. Epochs, heights and dates all rise along a chain.
    pub fn fits(&self, block: &Block) -> bool {
        let last = self.certificate.header;
        let order = if block.epoch < self.config.epoch { Ordering::Less } else { Ordering::Greater };
        block.height.cmp(&last.height) == order && block.time.cmp(&last.time) == order
            || block.hash() == last.block
    }

    /// Whether its subnet has certified it. This costs a pairing.
    pub fn is_genuine(&self, network: &Network) -> bool {
        let Certificate { header, signature } = &self.certificate;
        let verifier = || Verifier::new(&network.subnet(header.subnet)?.certifying.key).ok();
        header.block == self.config.announcement().hash_of_last_block(&self.last_block)
            && verifier().is_some_and(|verifier| verifier.verify(&header.message(network.id), signature))
    }
}

impl Subnet {
    /// The seats whose voting key or link key is another in `roster`.
    pub fn seats_replaced_by(&self, roster: &[Member]) -> NodeSet {
        let seats = self.everyone().iter().zip(self.members.iter().zip(roster));
        seats.filter(|(_, (old, new))| old.keys() != new.keys()).map(|(seat, _)| seat).collect()
    }
}

impl Network {
    /// Appends a subnet that the caller knows the governors to have added. Returns false, and does nothing, unless it is the next.
    pub fn add_subnet(&mut self, id: SubnetId, membership: Membership) -> bool {
        let is_next = usize::from(id.0) == self.subnets.len();
        if is_next {
            self.subnets.push(membership.in_epoch(Epoch::FIRST));
            self.added += 1;
        }
        is_next
    }

    /// How many subnets the network file has.
    pub fn founding_subnets(&self) -> usize {
        self.subnets.len() - self.added
    }

    /// Moves a subnet on to an epoch that the caller has seen certified. Returns false, and does nothing, unless that is a later one.
    pub fn advance(&mut self, id: SubnetId, config: &EpochConfig) -> bool {
        let earlier = self.subnets.get_mut(usize::from(id.0)).filter(|subnet| subnet.epoch < config.epoch);
        earlier.map(|subnet| *subnet = config.subnet(subnet)).is_some()
    }
}
