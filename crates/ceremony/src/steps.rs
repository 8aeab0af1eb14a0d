//! The ceremony, round by round.

use std::iter::repeat;

use anyhow::{Context, Result, bail, ensure};
use tess_crypto::Hash;
use tess_crypto::threshold::{Group, SecretShare};
use tess_protocol::{Epoch, Identity, Network, NetworkId, NodeId, Subnet, encode};

use crate::dealing::{Beacon, Certifying, Dealing, Dealt, PresentKey, Signers};
use crate::roster::{Purpose, random_seed};
use crate::{Keys, Message, Post, Rounds, SignedGenesis, Stop, signed_genesis};

/// Picks one kind of message.
macro_rules! pick {
    ($kind:ident) => {
        |message| if let Message::$kind(content) = message { Some(content) } else { None }
    };
}
pub(crate) use pick;

/// Makes this node's shares, and learns every subnet's public keys. Store the identity, then [`sign_off`].
///
/// The error is a [`Stop`] if a participant is to blame.
pub async fn generate(rounds: &mut Rounds<'_, impl Post>, keys: &Keys) -> Result<(Identity, Network)> {
    let ((groups, shares), node) = (deal_new_keys(rounds, keys).await?, rounds.me);
    let network = gather(rounds, groups).await?;
    let ([beacon, certifying], Keys { voting, link }) = (shares, keys.clone());
    Ok((
        Identity { epoch: Epoch::FIRST, network: network.id, node, voting, link, beacon, certifying },
        network,
    ))
}

/// Succeeds only once every participant has signed the very same keys.
pub async fn sign_off(
    rounds: &mut Rounds<'_, impl Post>,
    identity: &Identity,
    network: Network,
) -> Result<SignedGenesis, Stop> {
    let (everyone, fingerprint) = (rounds.roster.everyone(), signed_genesis::fingerprint(&network));
    let ours = Message::SignOff(signed_genesis::sign(identity, fingerprint));
    let sign_offs = rounds.exchange("sign-off", &everyone, repeat(ours), pick!(SignOff)).await?;
    let sign_offs = check_each(rounds, sign_offs, |node, signature| {
        let agrees = signed_genesis::is_signed_by(&network, node, fingerprint, &signature);
        agrees.then_some(signature).context("signed another network file")
    })?;
    Ok(SignedGenesis { network, sign_offs })
}

/// The roll call, and the rounds that make this node's subnet's keys.
pub(crate) async fn deal_new_keys(
    rounds: &mut Rounds<'_, impl Post>,
    keys: &Keys,
) -> Result<([Group; 2], [SecretShare; 2])> {
    let (everyone, node) = (rounds.roster.everyone(), rounds.me);
    let ours = Message::Present(Hash(random_seed()?));
    let greetings = rounds.exchange("greeting", &everyone, repeat(ours), pick!(Present)).await?;
    let nonces = greetings.into_iter().filter(|(from, _)| from.subnet == node.subnet).map(|(_, nonce)| nonce);

    let members =
        rounds.roster.entries().filter(|(it, _)| it.subnet == node.subnet).map(|(_, entry)| entry.voting);
    let signers = Signers { members: members.collect(), secret: keys.voting.clone() };
    deal(rounds, &signers, nonces.collect(), None).await
}

/// The four rounds within a subnet, for both of its keys at once. The certifying key is new unless there is a `present` one.
pub(crate) async fn deal(
    rounds: &mut Rounds<'_, impl Post>,
    signers: &Signers,
    nonces: Vec<Hash>,
    present: Option<PresentKey<'_>>,
) -> Result<([Group; 2], [SecretShare; 2])> {
    let (roster, me) = (rounds.roster, rounds.me);
    let members = roster.members(me.subnet);
    let namespace = |key: &str| encode(&(b"tess/ceremony", roster.fingerprint(), me.subnet, &nonces, key));
    let (mut beacon, low) = Dealing::<Beacon>::start(&namespace("beacon"), signers, None)?;
    let (mut certifying, high) = Dealing::<Certifying>::start(&namespace("certifying"), signers, present)?;
    let pledges = pledge(rounds, nonces, hash_of_commitments(me, &low[0], &high[0])).await?;

    let dealings = low.into_iter().zip(high).map(|pair| Message::Dealing(pair.into()));
    let dealings = rounds.exchange("dealing", &members, dealings, pick!(Dealing)).await?;
    let receipts = check_each(rounds, dealings, |from, [low, high]| {
        let is_pledged = hash_of_commitments(from, &low, &high) == pledges[usize::from(from.index.0)];
        let receipts = [beacon.take_share(from, low)?, certifying.take_share(from, high)?];
        ensure!(is_pledged, "dealt another polynomial than it had pledged");
        Ok(Message::Receipt(receipts))
    })?;

    let receipts = rounds.exchange("receipt", &members, receipts, pick!(Receipt)).await?;
    check_each(rounds, receipts, |from, [low, high]| {
        beacon.take_receipt(from, low).and_then(|()| certifying.take_receipt(from, high))
    })?;

    let ours = Message::Transcript([beacon.transcript(), certifying.transcript()]);
    let transcripts = rounds.exchange("transcript", &members, repeat(ours), pick!(Transcript)).await?;
    check_each(rounds, transcripts, |from, [low, high]| {
        beacon.take_transcript(from, low).and_then(|()| certifying.take_transcript(from, high))
    })?;

    let (beacon, certifying) = (beacon.finish()?, certifying.finish()?);
    let fits =
        |(group, share): &(Group, SecretShare)| group.members[usize::from(me.index.0)] == share.public();
    ensure!(fits(&beacon) && fits(&certifying), "this node's shares do not fit the subnet's keys");
    Ok(([beacon.0, certifying.0], [beacon.1, certifying.1]))
}

/// Binds every member to its commitments before any is shown, and returns their hashes. A dealer who had seen the others'
/// could choose its own to cancel them, and with f accomplices would know the whole key.
///
/// It also makes sure that honest members mean the same attempt, or they would take each other's receipts for false. If a member
/// gave them different nonces, those of the smaller part find that over f disagree with them, and stop before they deal. The f
/// who may lie cannot bring that about for an honest member's nonce.
async fn pledge(
    rounds: &mut Rounds<'_, impl Post>,
    nonces: Vec<Hash>,
    ours: Hash,
) -> Result<Vec<Hash>, Stop> {
    let members = rounds.roster.members(rounds.me.subnet);
    let ours = Message::Pledge { nonces: nonces.clone(), commitments: ours };
    let expected = |message| match message {
        Message::Pledge { nonces, commitments } if nonces.len() == members.len() => {
            Some((nonces, commitments))
        }
        _ => None,
    };
    let pledges = rounds.exchange("pledge", &members, repeat(ours), expected).await?;

    let faults = (members.len() - 1) / 3;
    check_each(rounds, members.iter().copied().zip(nonces).collect(), |member, nonce| {
        let others = pledges.iter().filter(|(_, (theirs, _))| theirs[usize::from(member.index.0)] != nonce);
        (others.count() <= faults).then_some(()).context("sent different greetings to different members")
    })?;
    Ok(pledges.into_iter().map(|(_, (_, commitments))| commitments).collect())
}

fn hash_of_commitments(dealer: NodeId, (low, _): &Dealt, (high, _): &Dealt) -> Hash {
    Hash::of(&encode(&(b"tess/pledge", dealer, low, high)))
}

/// Takes a subnet's keys only on the word of all its members.
async fn gather(rounds: &mut Rounds<'_, impl Post>, ours: [Group; 2]) -> Result<Network> {
    let (roster, ours) = (rounds.roster, Message::Outcome(Box::new(ours)));
    let outcomes = rounds.exchange("public keys", &roster.everyone(), repeat(ours), pick!(Outcome)).await?;

    let Purpose::Founding { operator } = roster.purpose else { bail!("this roster founds no network") };
    let mut network = Network {
        id: NetworkId::default(),
        operator,
        subnets: Vec::new(),
        added: 0,
        gateways: Vec::new(),
        other_addresses: Vec::new(),
    };
    for claims in outcomes.chunk_by(|(one, _), (other, _)| one.subnet == other.subnet) {
        let backers = |groups: &_| claims.iter().filter(|(_, claimed)| claimed == groups).count();
        let (_, usual) =
            claims.iter().max_by_key(|(_, groups)| backers(groups)).context("an empty subnet")?;
        check_each(rounds, claims.to_vec(), |_, claimed| {
            (claimed == *usual).then_some(()).context("announced other keys than the rest of its subnet")
        })?;
        let members = claims.iter().filter_map(|(node, _)| Some(roster.entry(*node)?.member())).collect();
        let [beacon, certifying] = *usual.clone();
        network.subnets.push(Subnet { epoch: Epoch::FIRST, beacon, certifying, members });
    }
    network.validate()?;
    network.id = signed_genesis::id_of(signed_genesis::fingerprint(&network));
    Ok(network)
}

/// Stops at the first message that fails, and blames its sender.
pub(crate) fn check_each<T, U>(
    rounds: &mut Rounds<'_, impl Post>,
    messages: Vec<(NodeId, T)>,
    mut check: impl FnMut(NodeId, T) -> Result<U>,
) -> Result<Vec<U>, Stop> {
    let checked =
        |(from, content)| check(from, content).map_err(|fault| rounds.blame(vec![from], &fault.to_string()));
    messages.into_iter().map(checked).collect()
}
