//! The ceremony of a subnet that joins a running network.

use anyhow::Result;
use tess_protocol::epoch::{Membership, Resharing};
use tess_protocol::{Epoch, Identity, NetworkId};

use crate::resharing::gather_sign_offs;
use crate::steps::deal_new_keys;
use crate::{Keys, Post, Rounds, Stop};

/// Makes this node's shares, and the subnet's public keys. Store both, then [`sign_off_subnet`].
pub async fn generate_subnet(
    rounds: &mut Rounds<'_, impl Post>,
    keys: &Keys,
    network: NetworkId,
) -> Result<(Identity, Membership)> {
    let ([beacon, certifying], shares) = deal_new_keys(rounds, keys).await?;
    let members = rounds.roster.entries().map(|(_, entry)| entry.member()).collect();
    let membership = Membership { members, beacon, certifying };
    let ([beacon, certifying], Keys { voting, link }) = (shares, keys.clone());
    Ok((
        Identity { epoch: Epoch::FIRST, network, node: rounds.me, voting, link, beacon, certifying },
        membership,
    ))
}

/// Succeeds only once every member has signed the very same keys. The result is what the governors order.
pub async fn sign_off_subnet(
    rounds: &mut Rounds<'_, impl Post>,
    identity: &Identity,
    membership: Membership,
) -> Result<Resharing, Stop> {
    let Identity { network, node, epoch, .. } = *identity;
    let result = Resharing { network, subnet: node.subnet, epoch, membership, sign_offs: Vec::new() };
    gather_sign_offs(rounds, &identity.voting, result).await
}
