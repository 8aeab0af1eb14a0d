//! Turns shares into a signature, for one pairing check when nobody lies.

use super::curve::Point;
use super::group::check_size;
use super::lagrange::interpolate;
use super::{Error, Group, GroupKey, MEMBERS_MAX, Share, Signature, Verifier, verifier};
use crate::meter::{self, Operation};
use crate::{memo, stand_in};

/// How many good shares, each checked alone, restore trust in a member that sent a bad one. A liar
/// can force the slow path once in this many rounds, and a repaired node does not cost for ever.
const PROBATION_SHARES: u32 = 64;

/// The shares received for one message.
#[derive(Clone, Debug, Default)]
pub struct Shares {
    held: Vec<Held>,
    /// One bit for each member heard from, those whose shares were dropped included.
    heard: u64,
}

#[derive(Clone, Copy, Debug)]
struct Held {
    member: usize,
    share: Share,
    checked: bool,
}

impl Shares {
    /// Only a member's first share counts. Returns whether this was it.
    pub fn add(&mut self, member: usize, share: Share) -> bool {
        let first = member < MEMBERS_MAX && self.heard & (1 << member) == 0;
        if first {
            self.heard |= 1 << member;
            self.held.push(Held { member, share, checked: false });
        }
        first
    }

    /// Drops a member's share. It cannot be added again.
    pub fn remove(&mut self, member: usize) {
        self.held.retain(|held| held.member != member);
    }

    /// How many shares are held and not known to be bad.
    pub fn len(&self) -> usize {
        self.held.len()
    }

    pub fn is_empty(&self) -> bool {
        self.held.is_empty()
    }
}

/// Combines one group's shares, and remembers which members have sent bad ones.
#[derive(Clone, Debug)]
pub struct Combiner {
    verifier: Verifier,
    threshold: usize,
    members: Vec<Member>,
}

#[derive(Clone, Debug)]
struct Member {
    key: GroupKey,
    /// Made when first needed, which for most members is never.
    verifier: Option<Result<Verifier, Error>>,
    probation_shares: u32,
}

impl Combiner {
    pub fn new(group: &Group) -> Result<Self, Error> {
        check_size(group.threshold, group.members.len())?;
        let members = group.members.iter().map(|&key| Member { key, verifier: None, probation_shares: 0 });
        Ok(Self {
            verifier: Verifier::new(&group.key)?,
            threshold: group.threshold,
            members: members.collect(),
        })
    }

    pub fn verifier(&self) -> &Verifier {
        &self.verifier
    }

    /// The members that have sent a bad share and not yet made up for it.
    pub fn suspects(&self) -> impl Iterator<Item = usize> {
        (0..self.members.len()).filter(|&member| self.members[member].probation_shares > 0)
    }

    /// The group's verified signature on `message`, once `shares` holds enough good shares.
    /// Below the threshold this costs nothing, so call it whenever a share arrives.
    pub fn combine(&mut self, message: &[u8], shares: &mut Shares) -> Option<Signature> {
        let held = &mut shares.held;
        held.retain(|held| held.member < self.members.len());
        while held.len() >= self.threshold {
            // Low positions make for small weights, and suspects come last.
            held.sort_by_key(|held| (self.needs_check(held), held.member));
            if let Some(suspect) = held[..self.threshold].iter().position(|held| self.needs_check(held)) {
                if !self.check(message, &mut held[suspect]) {
                    held.remove(suspect);
                }
                continue;
            }
            let combine = || self.signature_from(message, &held[..self.threshold]);
            if let Some(signature) = meter::count(Operation::BlsCombine, 1, combine) {
                return Some(signature);
            }
            let count_before = held.len();
            held.retain_mut(|held| held.checked || self.check(message, held));
            if held.len() == count_before {
                // Every share is good, so the members' keys do not belong to the group's key.
                return None;
            }
        }
        None
    }

    fn needs_check(&self, held: &Held) -> bool {
        !held.checked && self.members[held.member].probation_shares > 0
    }

    fn check(&mut self, message: &[u8], held: &mut Held) -> bool {
        let member = &mut self.members[held.member];
        let verifier = member.verifier.get_or_insert_with(|| Verifier::new(&member.key));
        held.checked =
            verifier.as_ref().is_ok_and(|verifier| verifier.verify(message, &Signature(held.share.0)));
        member.probation_shares =
            if held.checked { member.probation_shares.saturating_sub(1) } else { PROBATION_SHARES };
        held.checked
    }

    fn signature_from(&self, message: &[u8], chosen: &[Held]) -> Option<Signature> {
        if let Some(signature) = stand_in::signature(&self.verifier.key().0, &[], message) {
            let expected = |held: &Held| stand_in::signature(&self.members[held.member].key.0, &[], message);
            return chosen
                .iter()
                .all(|held| expected(held) == Some(held.share.0))
                .then_some(Signature(signature));
        }
        let compute = || {
            let values =
                chosen.iter().map(|held| Some((held.member as u128 + 1, Point::decompress(&held.share.0)?)));
            let signature = Signature(interpolate(&values.collect::<Option<Vec<_>>>()?).compress());
            self.verifier.verify(message, &signature).then_some(signature)
        };
        // Replicas hear different members first, but all good shares give the same signature.
        let known_good = |held: &Held| {
            memo::recall(verifier::VERIFY, &[&self.members[held.member].key.0, message, &held.share.0])
                == Some(true)
        };
        if !chosen.iter().all(known_good) {
            return compute();
        }
        let mut inputs = vec![message, &self.verifier.key().0];
        inputs.extend(self.members.iter().map(|member| member.key.0.as_slice()));
        memo::remember(&format!("bls combine {}", self.threshold), &inputs, compute)
    }
}
