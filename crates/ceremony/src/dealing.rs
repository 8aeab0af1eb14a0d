//! One member's part in making one threshold key: Commonware's joint Feldman protocol, behind plain bytes.
//!
//! That protocol gets past a silent member by publishing its share. Ours is told that no member may fail, so it
//! never writes a share into a transcript, and refuses a transcript that holds one.

use std::num::NonZeroU32;

use anyhow::{Context, Result, anyhow, ensure};
use commonware_codec::{Decode, Encode, EncodeFixed};
use commonware_cryptography::Signer;
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    Dealer, Failure, Info, Logs, Output, Player, Reveal, SignedDealerLog, observe,
};
use commonware_cryptography::bls12381::primitives::group::{G2, Private, Scalar, Share};
use commonware_cryptography::bls12381::primitives::sharing::{Mode, ModeVersion};
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_math::algebra::{Additive, Field};
use commonware_parallel::Sequential;
use commonware_utils::ordered::Set;
use commonware_utils::{Faults, N3f1, Participant};
use num_traits::ToPrimitive;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use tess_crypto::SecretKey;
use tess_crypto::threshold::{Group, GroupKey, MEMBERS_MAX, SecretShare};
use tess_protocol::{NodeId, NodeSet};
use zeroize::Zeroizing;

use crate::roster::random_seed;

const SIZE_MAX: NonZeroU32 = NonZeroU32::new(MEMBERS_MAX as u32).unwrap();

/// A key that takes f + 1 shares, or else n - f.
#[derive(Clone)]
pub(crate) struct Threshold<const IS_LOW: bool>;
pub(crate) type Beacon = Threshold<true>;
pub(crate) type Certifying = Threshold<false>;

impl<const IS_LOW: bool> Faults for Threshold<IS_LOW> {
    fn max_faults(_: impl ToPrimitive) -> u32 {
        0
    }

    fn quorum(members: impl ToPrimitive) -> u32 {
        if IS_LOW { N3f1::max_faults(members) + 1 } else { N3f1::quorum(members) }
    }
}

/// A commitment to a polynomial, and its value at one member's place. Both are empty from a member that does not deal, as are its
/// transcript and the receipts for it.
pub(crate) type Dealt = (Vec<u8>, Vec<u8>);

/// The keys that sign receipts and transcripts.
pub(crate) struct Signers {
    /// By seat, which must also be their own order.
    pub(crate) members: Vec<tess_crypto::PublicKey>,
    pub(crate) secret: SecretKey,
}

/// A key that is to get new shares.
pub(crate) struct PresentKey<'a> {
    pub(crate) group: &'a Group,
    /// The seats whose holders stay.
    pub(crate) dealers: NodeSet,
    /// Our own, if we are one of them.
    pub(crate) share: Option<SecretShare>,
}

/// The errors of those methods that take a peer's bytes say what that peer did.
pub(crate) struct Dealing<T: Faults> {
    info: Info<MinSig, PublicKey>,
    /// In the order of their indices, which is also the library's.
    members: Vec<PublicKey>,
    dealers: Set<PublicKey>,
    dealer: Option<Dealer<MinSig, PrivateKey>>,
    player: Player<MinSig, PrivateKey>,
    transcripts: Logs<MinSig, PublicKey, T>,
    random: ChaCha20Rng,
}

impl<T: Faults> Dealing<T> {
    /// Returns what to send to each member. Receipts and transcripts are signed under `namespace`, which must hold a nonce of
    /// our own, so that none from an earlier attempt is valid.
    pub(crate) fn start(
        namespace: &[u8],
        signers: &Signers,
        present: Option<PresentKey>,
    ) -> Result<(Self, Vec<Dealt>)> {
        let members = signers.members.iter().map(|key| {
            PublicKey::decode_cfg(key.0.to_vec(), &()).with_context(|| format!("{key} is not a key"))
        });
        let members: Vec<_> = members.collect::<Result<_>>()?;
        let players = Set::from_iter_dedup(members.clone());
        ensure!(players.iter().eq(&members), "the members' keys are out of order");
        let (previous, dealers) = match &present {
            Some(PresentKey { group, dealers, .. }) => (
                Some(output_of(group, &players)?),
                Set::from_iter_dedup(dealers.iter().map(|seat| members[usize::from(seat.0)].clone())),
            ),
            None => (None, players.clone()),
        };
        let info = Info::new::<T>(
            namespace,
            0,
            previous,
            Mode::NonZeroCounter,
            Reveal::V1,
            dealers.clone(),
            players,
        )?;

        let signer = PrivateKey::decode_cfg(signers.secret.seed().to_vec(), &())?;
        let mut random = ChaCha20Rng::from_seed(random_seed()?);
        let (mut dealer, mut dealt) = (None, vec![Dealt::default(); members.len()]);
        if dealers.position(&signer.public_key()).is_some() {
            let share = present.and_then(|it| it.share).map(share_of).transpose()?;
            let (started, commitment, shares) =
                Dealer::start::<T>(&mut random, info.clone(), signer.clone(), share)?;
            dealer = Some(started);
            dealt = shares.iter().map(|(_, share)| (bytes(&commitment), bytes(share))).collect();
        }
        let (player, transcripts) = (Player::new(info.clone(), signer)?, Logs::new(info.clone()));
        Ok((Self { info, members, dealers, dealer, player, transcripts, random }, dealt))
    }

    /// Returns the receipt.
    pub(crate) fn take_share(&mut self, from: NodeId, (commitment, share): Dealt) -> Result<Vec<u8>> {
        if !self.deals(from) {
            ensure!(commitment.is_empty() && share.is_empty(), "dealt a key of which it has no share");
            return Ok(Vec::new());
        }
        let (commitment, share) = (parse(commitment, &SIZE_MAX)?, parse(share, &())?);
        let receipt = self.player.dealer_message::<T>(self.key(from), commitment, share);
        let receipt = receipt.map_err(|error| anyhow!("dealt a false share: {error}"))?;
        Ok(bytes(&receipt.context("dealt twice")?))
    }

    pub(crate) fn take_receipt(&mut self, from: NodeId, receipt: Vec<u8>) -> Result<()> {
        let from = self.key(from);
        let Some(dealer) = &mut self.dealer else { return Ok(()) };
        dealer.receive_player_ack(from, parse(receipt, &())?).map_err(|_| anyhow!("sent a false receipt"))
    }

    pub(crate) fn transcript(&mut self) -> Vec<u8> {
        self.dealer.take().map(|dealer| bytes(&dealer.finalize::<T>())).unwrap_or_default()
    }

    /// A sound transcript bears every member's receipt, and an honest member gives each dealer only one. So no
    /// dealer can have two, and all who get this far hold the same commitments.
    pub(crate) fn take_transcript(&mut self, from: NodeId, transcript: Vec<u8>) -> Result<()> {
        if !self.deals(from) {
            return Ok(());
        }
        let signed: SignedDealerLog<MinSig, PublicKey> = parse(transcript, &SIZE_MAX)?;
        let signed = signed.check(&self.info).filter(|(dealer, _)| *dealer == self.key(from));
        let (dealer, transcript) =
            signed.context("sent a transcript that is not its own for this ceremony")?;

        // Given many, the library passes over the unsound ones. Given one, it says what is wrong with it.
        let mut alone = Logs::<_, _, T>::new(self.info.clone());
        alone.record(dealer.clone(), transcript.clone());
        if let Err(Failure::InsufficientLogs { found, .. }) = observe(&mut self.random, alone, &Sequential) {
            ensure!(found == 1, "sent a transcript that lacks a true receipt from every member");
        }
        self.transcripts.record(dealer, transcript);
        Ok(())
    }

    pub(crate) fn finish(mut self) -> Result<(Group, SecretShare)> {
        let (output, share) = self.player.finalize::<T>(&mut self.random, self.transcripts, &Sequential)?;
        let group = group_of(&output)?;
        // The library's scalars are big-endian.
        let mut secret: Zeroizing<[u8; 32]> = Zeroizing::new(share.private.expose(EncodeFixed::encode_fixed));
        secret.reverse();
        Ok((group, SecretShare::from_bytes(&secret)))
    }

    fn deals(&self, member: NodeId) -> bool {
        self.dealers.position(&self.key(member)).is_some()
    }

    fn key(&self, member: NodeId) -> PublicKey {
        self.members[usize::from(member.index.0)].clone()
    }
}

pub(crate) fn is_a_key(key: tess_crypto::PublicKey) -> bool {
    !key.has_small_order() && PublicKey::decode_cfg(key.0.to_vec(), &()).is_ok()
}

/// The library's record of the ceremony that made a group, as if these players had held it. It can only be built from bytes.
fn output_of(group: &Group, players: &Set<PublicKey>) -> Result<Output<MinSig, PublicKey>> {
    let points = group.members.iter().take(group.threshold).map(|key| G2::decode_cfg(key.0.to_vec(), &()));
    let coefficients = coefficients_through(points.collect::<Result<_, _>>()?);
    let sharing = (Mode::NonZeroCounter, group.members.len() as u32, coefficients);
    let record = ([0u8; 32], sharing, players.clone(), players.clone(), Set::<PublicKey>::default());
    let output = Output::decode_cfg(record.encode(), &(SIZE_MAX, ModeVersion::v0()))?;
    ensure!(group_of(&output)? == *group, "the subnet's public shares are not those of its key");
    Ok(output)
}

/// The polynomial that has these values at 1, 2 and so on, lowest power first. This is Newton's divided differences.
fn coefficients_through(mut values: Vec<G2>) -> Vec<G2> {
    let number = |n: usize| Scalar::from(n as u64);
    for order in 1..values.len() {
        for at in (order..values.len()).rev() {
            values[at] = (values[at] - &values[at - 1]) * &number(order).inv();
        }
    }
    let mut coefficients = vec![G2::zero(); values.len()];
    for (at, difference) in values.into_iter().enumerate().rev() {
        // Multiplies by x - (at + 1), and adds the difference.
        let mut carried = difference;
        for coefficient in &mut coefficients {
            carried = std::mem::replace(coefficient, carried - &(*coefficient * &number(at + 1)));
        }
    }
    coefficients
}

fn group_of(output: &Output<MinSig, PublicKey>) -> Result<Group> {
    let sharing = output.public();
    let members = (0..output.players().len()).map(|index| {
        anyhow::Ok(GroupKey(sharing.partial_public(Participant::from_usize(index))?.encode_fixed()))
    });
    Ok(Group {
        key: GroupKey(sharing.public().encode_fixed()),
        threshold: sharing.required() as usize,
        members: members.collect::<Result<_>>()?,
    })
}

/// The library's scalars are big-endian. A dealer does not use the share's index.
fn share_of(share: SecretShare) -> Result<Share> {
    let mut secret = share.bytes();
    secret.reverse();
    Ok(Share::new(Participant::from_usize(0), Private::decode_cfg(secret.to_vec(), &())?))
}

fn bytes(value: &impl Encode) -> Vec<u8> {
    value.encode().to_vec()
}

fn parse<T: Decode>(bytes: Vec<u8>, limits: &T::Cfg) -> Result<T> {
    T::decode_cfg(bytes, limits).map_err(|error| anyhow!("sent malformed bytes: {error}"))
}
