//! Gives a subnet's next members new shares of its certifying key, and a new beacon key.
//!
//! The rounds are those of the founding. Each member that stays deals a polynomial whose constant is its present share, and a new
//! share is the interpolation of what its holder was dealt. So the key stays the same, and the leavers are not needed.

use std::iter::repeat;

use anyhow::{Context, Result, ensure};
use tess_crypto::threshold::SecretShare;
use tess_crypto::{Hash, PublicKey, SecretKey};
use tess_protocol::epoch::{EpochShares, Membership, Resharing};
use tess_protocol::{Epoch, Member, Network, NetworkId, NodeIndex, Subnet, SubnetId, encode};

use crate::dealing::{PresentKey, Signers, is_a_key};
use crate::roster::{random_seed, with_port_offset};
use crate::steps::{check_each, deal, pick};
use crate::{Keys, Message, Post, Roster, Rounds, Stop};

/// The governors' order for a subnet's next members.
///
/// Whoever deals to a false roster gives the key away. So both `present` and `members` must come from a certified read.
#[derive(Clone, Debug)]
pub struct ReshareOrder {
    pub network: NetworkId,
    pub subnet: SubnetId,
    pub present: Subnet,
    pub epoch: Epoch,
    /// By seat.
    pub members: Vec<Member>,
}

impl ReshareOrder {
    /// The running nodes have the peer ports, so the ceremony's are `port_offset` above them.
    pub fn roster(&self, port_offset: i32) -> Result<Roster> {
        let purpose = (self.network, self.epoch, self.present.epoch, &self.present.certifying);
        Roster::of_seats(Hash::of(&encode(&purpose)), self.subnet, &self.members, port_offset)
    }

    /// The same roster, whose members also meet beside the addresses that the network `file` gives them. One may have moved by an edit
    /// of that file, which no order shows.
    pub fn roster_with(&self, file: &Network, port_offset: i32) -> Result<Roster> {
        let (mut roster, mut next) = (self.roster(port_offset)?, file.clone());
        next.subnets[usize::from(self.subnet.0)].members.clone_from(&self.members);
        for (node, member) in roster.everyone().into_iter().zip(&self.members) {
            let places = tess_node::places_of(member, &next, file, |it| &it.peer);
            roster.places.insert(node, places.try_map(|address| with_port_offset(address, port_offset))?);
        }
        Ok(roster)
    }

    /// Makes this member's next shares. `share` is its present one, which a newcomer lacks. Store the result, then [`Self::sign_off`].
    ///
    /// The error is a [`Stop`] if a participant is to blame.
    pub async fn reshare(
        &self,
        rounds: &mut Rounds<'_, impl Post>,
        share: Option<SecretShare>,
    ) -> Result<EpochShares> {
        let secret = key_for_seat(rounds.me.index)?;
        let ours = Message::Present(Hash(secret.public().0));
        let greetings =
            rounds.exchange("greeting", &rounds.roster.everyone(), repeat(ours), pick!(Present)).await?;
        let members = check_each(rounds, greetings, |from, Hash(key)| {
            ensure!(
                key[0] == from.index.0 && is_a_key(PublicKey(key)),
                "sent a key that does not fit its seat"
            );
            Ok(PublicKey(key))
        })?;

        // The keys are new, so they also serve to name this attempt.
        let nonces = members.iter().map(|key| Hash(key.0)).collect();
        let newcomers = self.present.seats_replaced_by(&self.members);
        let dealers = self.present.everyone().iter().filter(|seat| !newcomers.contains(*seat)).collect();
        let present = PresentKey { group: &self.present.certifying, dealers, share };
        let (groups, [beacon, certifying]) =
            deal(rounds, &Signers { members, secret }, nonces, Some(present)).await?;
        let membership = {
            let [beacon, certifying] = groups;
            Membership { members: self.members.clone(), beacon, certifying }
        };
        Ok(EpochShares { epoch: self.epoch, membership, beacon, certifying })
    }

    /// Succeeds only once every next member has signed the very same keys.
    pub async fn sign_off(
        &self,
        rounds: &mut Rounds<'_, impl Post>,
        keys: &Keys,
        membership: Membership,
    ) -> Result<Resharing, Stop> {
        let Self { network, subnet, epoch, .. } = *self;
        let result = Resharing { network, subnet, epoch, membership, sign_offs: Vec::new() };
        gather_sign_offs(rounds, &keys.voting, result).await
    }
}

pub(crate) async fn gather_sign_offs(
    rounds: &mut Rounds<'_, impl Post>,
    voting: &SecretKey,
    result: Resharing,
) -> Result<Resharing, Stop> {
    let ours = Message::SignOff(result.sign(voting));
    let sign_offs =
        rounds.exchange("sign-off", &rounds.roster.everyone(), repeat(ours), pick!(SignOff)).await?;
    let sign_offs = check_each(rounds, sign_offs, |from, signature| {
        let member = &result.membership.members[usize::from(from.index.0)];
        result.is_signed_by(member, &signature).then_some(signature).context("signed other keys")
    })?;
    Ok(Resharing { sign_offs, ..result })
}

/// The library numbers shares in the order of their holders' keys. Keys whose first byte is the seat keep the seats' order.
fn key_for_seat(seat: NodeIndex) -> Result<SecretKey> {
    loop {
        let key = SecretKey::from_seed(random_seed()?);
        if key.public().0[0] == seat.0 {
            return Ok(key);
        }
    }
}
