//! The ceremony, round by round.

use std::iter::repeat;

use anyhow::{Context, Result, ensure};
use tess_crypto::threshold::{Group, SecretShare};
use tess_protocol::{Identity, Network, NetworkId, NodeId, Subnet};

use crate::dealing::{Beacon, Certifying, Dealing};
use crate::{Charter, Keys, Message, Post, Rounds, Stop, charter};

/// Picks one kind of message.
macro_rules! expect {
    ($kind:ident) => {
        |message| if let Message::$kind(content) = message { Some(content) } else { None }
    };
}

/// Makes this node's shares, and learns every subnet's public keys. Store the identity, then [`sign_off`].
///
/// The error is a [`Stop`] if a participant is to blame.
pub async fn generate(rounds: &mut Rounds<'_, impl Post>, keys: &Keys) -> Result<(Identity, Network)> {
    let (everyone, node) = (rounds.roster.everyone(), rounds.me);
    let is_present = |message| matches!(message, Message::Present).then_some(());
    rounds.exchange("greeting", &everyone, repeat(Message::Present), is_present).await?;

    let (groups, shares) = deal(rounds, keys).await?;
    let place = usize::from(node.index.0);
    let fits = groups.iter().zip(&shares).all(|(group, share)| group.members[place] == share.public());
    ensure!(fits, "this node's shares do not fit the subnet's keys");

    let network = gather(rounds, groups).await?;
    let ([beacon, certifying], Keys { voting, link }) = (shares, keys.clone());
    Ok((Identity { network: network.id, node, voting, link, beacon, certifying }, network))
}

/// Succeeds only once every participant has signed the very same keys.
pub async fn sign_off(
    rounds: &mut Rounds<'_, impl Post>,
    identity: &Identity,
    network: Network,
) -> Result<Charter, Stop> {
    let (everyone, fingerprint) = (rounds.roster.everyone(), charter::fingerprint(&network));
    let ours = Message::SignOff(charter::sign(identity, fingerprint));
    let sign_offs = rounds.exchange("sign-off", &everyone, repeat(ours), expect!(SignOff)).await?;
    let sign_offs = check_each(rounds, sign_offs, |node, signature| {
        let agrees = charter::is_signed_by(&network, node, fingerprint, &signature);
        agrees.then_some(signature).context("signed another network file")
    })?;
    Ok(Charter { network, sign_offs })
}

/// The three rounds within a subnet, for both of its keys at once.
async fn deal(rounds: &mut Rounds<'_, impl Post>, keys: &Keys) -> Result<([Group; 2], [SecretShare; 2])> {
    let (roster, me) = (rounds.roster, rounds.me);
    let members = roster.members(me.subnet);
    let (mut beacon, low) = Dealing::<Beacon>::start(roster, me, keys, "beacon")?;
    let (mut certifying, high) = Dealing::<Certifying>::start(roster, me, keys, "certifying")?;

    let dealings = low.into_iter().zip(high).map(|pair| Message::Dealing(pair.into()));
    let dealings = rounds.exchange("dealing", &members, dealings, expect!(Dealing)).await?;
    let receipts = check_each(rounds, dealings, |from, [low, high]| {
        Ok(Message::Receipt([beacon.take_share(from, low)?, certifying.take_share(from, high)?]))
    })?;

    let receipts = rounds.exchange("receipt", &members, receipts, expect!(Receipt)).await?;
    check_each(rounds, receipts, |from, [low, high]| {
        beacon.take_receipt(from, low).and_then(|()| certifying.take_receipt(from, high))
    })?;

    let ours = Message::Transcript([beacon.transcript(), certifying.transcript()]);
    let transcripts = rounds.exchange("transcript", &members, repeat(ours), expect!(Transcript)).await?;
    check_each(rounds, transcripts, |from, [low, high]| {
        beacon.take_transcript(from, low).and_then(|()| certifying.take_transcript(from, high))
    })?;

    let (beacon, certifying) = (beacon.finish()?, certifying.finish()?);
    Ok(([beacon.0, certifying.0], [beacon.1, certifying.1]))
}

/// Takes a subnet's keys only on the word of all its members.
async fn gather(rounds: &mut Rounds<'_, impl Post>, ours: [Group; 2]) -> Result<Network> {
    let (roster, ours) = (rounds.roster, Message::Outcome(Box::new(ours)));
    let outcomes = rounds.exchange("public keys", &roster.everyone(), repeat(ours), expect!(Outcome)).await?;

    let mut network = Network {
        id: NetworkId::default(),
        operator: roster.operator,
        subnets: Vec::new(),
        gateways: Vec::new(),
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
        network.subnets.push(Subnet { beacon, certifying, members });
    }
    network.validate()?;
    network.id = charter::id_of(charter::fingerprint(&network));
    Ok(network)
}

/// Stops at the first message that fails, and blames its sender.
fn check_each<T, U>(
    rounds: &mut Rounds<'_, impl Post>,
    messages: Vec<(NodeId, T)>,
    mut check: impl FnMut(NodeId, T) -> Result<U>,
) -> Result<Vec<U>, Stop> {
    let checked =
        |(from, content)| check(from, content).map_err(|fault| rounds.blame(vec![from], &fault.to_string()));
    messages.into_iter().map(checked).collect()
}
