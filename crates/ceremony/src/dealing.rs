//! One member's part in making one threshold key: Commonware's joint Feldman protocol, behind plain bytes.
//!
//! That protocol gets past a silent member by publishing its share. Ours is told that no member may fail, so it
//! never writes a share into a transcript, and refuses a transcript that holds one.

use std::num::NonZeroU32;

use anyhow::{Context, Result, anyhow, ensure};
use commonware_codec::{Decode, Encode, EncodeFixed};
use commonware_cryptography::bls12381::dkg::feldman_desmedt::{
    Dealer, Failure, Info, Logs, Player, Reveal, SignedDealerLog, observe,
};
use commonware_cryptography::bls12381::primitives::sharing::Mode;
use commonware_cryptography::bls12381::primitives::variant::MinSig;
use commonware_cryptography::ed25519::{PrivateKey, PublicKey};
use commonware_parallel::Sequential;
use commonware_utils::ordered::Set;
use commonware_utils::{Faults, N3f1, Participant};
use num_traits::ToPrimitive;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::SeedableRng;
use tess_crypto::Hash;
use tess_crypto::threshold::{Group, GroupKey, MEMBERS_MAX, SecretShare};
use tess_protocol::{NodeId, encode};
use zeroize::Zeroizing;

use crate::roster::random_seed;
use crate::{Keys, Roster};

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

/// A commitment to a polynomial, and its value at one member's place.
pub(crate) type Dealt = (Vec<u8>, Vec<u8>);

/// The errors of those methods that take a peer's bytes say what that peer did.
pub(crate) struct Dealing<T: Faults> {
    info: Info<MinSig, PublicKey>,
    /// In the order of their indices, which is also the library's.
    members: Vec<PublicKey>,
    dealer: Option<Dealer<MinSig, PrivateKey>>,
    player: Player<MinSig, PrivateKey>,
    transcripts: Logs<MinSig, PublicKey, T>,
    random: ChaCha20Rng,
}

impl<T: Faults> Dealing<T> {
    /// Returns what to send to each member. Receipts and transcripts are signed for the `nonces`, of which one is our own, so none
    /// from an earlier attempt is valid.
    pub(crate) fn start(
        roster: &Roster,
        me: NodeId,
        keys: &Keys,
        nonces: &[Hash],
        purpose: &str,
    ) -> Result<(Self, Vec<Dealt>)> {
        let members = roster.entries().filter(|(node, _)| node.subnet == me.subnet).map(|(node, entry)| {
            let key = PublicKey::decode_cfg(entry.voting.0.to_vec(), &());
            key.with_context(|| format!("the voting key of {} is not a key", roster.name(node)))
        });
        let members: Vec<_> = members.collect::<Result<_>>()?;
        let set = Set::from_iter_dedup(members.clone());
        let namespace = encode(&(b"tess/ceremony", roster.fingerprint(), me.subnet, nonces, purpose));
        let info = Info::new::<T>(&namespace, 0, None, Mode::NonZeroCounter, Reveal::V1, set.clone(), set)?;

        let signer = PrivateKey::decode_cfg(keys.voting.seed().to_vec(), &())?;
        let mut random = ChaCha20Rng::from_seed(random_seed()?);
        let (dealer, commitment, shares) =
            Dealer::start::<T>(&mut random, info.clone(), signer.clone(), None)?;
        let dealt = shares.iter().map(|(_, share)| (bytes(&commitment), bytes(share))).collect();
        let (player, transcripts) = (Player::new(info.clone(), signer)?, Logs::new(info.clone()));
        let dealer = Some(dealer);
        Ok((Self { info, members, dealer, player, transcripts, random }, dealt))
    }

    /// Returns the receipt.
    pub(crate) fn take_share(&mut self, from: NodeId, (commitment, share): Dealt) -> Result<Vec<u8>> {
        let (commitment, share) = (parse(commitment, &SIZE_MAX)?, parse(share, &())?);
        let receipt = self.player.dealer_message::<T>(self.key(from), commitment, share);
        let receipt = receipt.map_err(|error| anyhow!("dealt a false share: {error}"))?;
        Ok(bytes(&receipt.context("dealt twice")?))
    }

    pub(crate) fn take_receipt(&mut self, from: NodeId, receipt: Vec<u8>) -> Result<()> {
        let from = self.key(from);
        let dealer = self.dealer.as_mut().expect("receipts come before the transcript");
        dealer.receive_player_ack(from, parse(receipt, &())?).map_err(|_| anyhow!("sent a false receipt"))
    }

    pub(crate) fn transcript(&mut self) -> Vec<u8> {
        bytes(&self.dealer.take().expect("there is one transcript").finalize::<T>())
    }

    /// A sound transcript bears every member's receipt, and an honest member gives each dealer only one. So no
    /// dealer can have two, and all who get this far hold the same commitments.
    pub(crate) fn take_transcript(&mut self, from: NodeId, transcript: Vec<u8>) -> Result<()> {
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
        let sharing = output.public();
        let members = (0..self.members.len()).map(|index| {
            anyhow::Ok(GroupKey(sharing.partial_public(Participant::from_usize(index))?.encode_fixed()))
        });
        let group = Group {
            key: GroupKey(sharing.public().encode_fixed()),
            threshold: sharing.required() as usize,
            members: members.collect::<Result<_>>()?,
        };
        // The library's scalars are big-endian.
        let mut secret: Zeroizing<[u8; 32]> = Zeroizing::new(share.private.expose(EncodeFixed::encode_fixed));
        secret.reverse();
        Ok((group, SecretShare::from_bytes(&secret)))
    }

    fn key(&self, member: NodeId) -> PublicKey {
        self.members[usize::from(member.index.0)].clone()
    }
}

fn bytes(value: &impl Encode) -> Vec<u8> {
    value.encode().to_vec()
}

fn parse<T: Decode>(bytes: Vec<u8>, limits: &T::Cfg) -> Result<T> {
    T::decode_cfg(bytes, limits).map_err(|error| anyhow!("sent malformed bytes: {error}"))
}
