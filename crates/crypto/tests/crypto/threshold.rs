use drand_verify::{G2PubkeyRfc, Pubkey};
use tess_crypto::sha256;
use tess_crypto::threshold::*;

pub(crate) struct Committee {
    pub(crate) combiner: Combiner,
    group: Group,
    secrets: Vec<SecretShare>,
    suspects: Vec<usize>,
}

impl Committee {
    pub(crate) fn new(threshold: usize, members: usize) -> Self {
        let (group, secrets) = deal([9; 32], members, threshold);
        Self { combiner: Combiner::new(&group).unwrap(), group, secrets, suspects: Vec::new() }
    }

    /// The liars sign something else, which gives shares that look as good as any.
    pub(crate) fn sign(
        &mut self,
        message: &[u8],
        honest: impl IntoIterator<Item = usize>,
        liars: &[usize],
    ) -> Option<Signature> {
        let mut shares = Shares::new(message);
        for &liar in liars {
            shares.add(liar, self.secrets[liar].sign(b"a lie"));
        }
        for member in honest {
            shares.add(member, self.secrets[member].sign(message));
        }
        let signature = self.combiner.combine(&mut shares, |member| self.suspects.contains(&member));
        self.suspects.extend(shares.take_forgers());
        signature
    }

    pub(crate) fn suspects(&self) -> Vec<usize> {
        self.suspects.clone()
    }
}

#[test]
fn a_stock_drand_verifier_accepts_our_beacon() {
    let mut beacon = Committee::new(5, 13);
    let signature = beacon.sign(&sha256(&1234u64.to_be_bytes()), 3..8, &[]).unwrap();

    let drand = G2PubkeyRfc::from_fixed(beacon.group.key.0).unwrap();
    assert!(drand.verify(1234, b"", &signature.0).unwrap());
    assert!(!drand.verify(1235, b"", &signature.0).unwrap());
}

#[test]
fn every_quorum_gives_the_same_signature() {
    let mut committee = Committee::new(9, 13);
    let expected = committee.sign(b"root", 0..13, &[]).unwrap();
    for quorum in (0u16..1 << 13).filter(|members| members.count_ones() == 9) {
        assert_eq!(committee.sign(b"root", (0..13).filter(|i| quorum >> i & 1 == 1), &[]), Some(expected));
    }
}

#[test]
fn groups_of_any_size_need_exactly_their_threshold() {
    for (threshold, members) in [(1, 1), (1, 4), (2, 4), (3, 4), (13, 13), (22, 64), (43, 64), (64, 64)] {
        let mut committee = Committee::new(threshold, members);
        let signature = committee.sign(b"root", 0..threshold, &[]).unwrap();
        assert_eq!(committee.sign(b"root", members - threshold..members, &[]), Some(signature));
        assert_eq!(committee.sign(b"root", 1..threshold, &[]), None);
    }
}

#[test]
fn too_few_members_cannot_sign_by_pretending_the_threshold_is_lower() {
    let mut committee = Committee::new(9, 13);
    committee.combiner = Combiner::new(&Group { threshold: 8, ..committee.group.clone() }).unwrap();
    assert_eq!(committee.sign(b"root", 0..8, &[]), None);
}

#[test]
fn four_liars_delay_nothing_and_are_remembered() {
    let mut committee = Committee::new(9, 13);
    assert_eq!(committee.sign(b"first", 4..12, &[0, 1, 2, 3]), None);
    assert_eq!(committee.suspects(), [0, 1, 2, 3]);

    let signature = committee.sign(b"second", 4..13, &[0, 1, 2, 3]).unwrap();
    assert!(committee.combiner.verifier().verify(b"second", &signature));
}

#[test]
fn a_repaired_liar_is_used_when_needed() {
    let mut committee = Committee::new(3, 4);
    committee.sign(b"root", 1..4, &[0]).unwrap();
    committee.sign(b"next", 0..3, &[]).unwrap();
    assert_eq!(committee.suspects(), [0]);
}

#[test]
fn a_suspects_share_is_not_even_checked_unless_it_is_needed() {
    let mut committee = Committee::new(3, 4);
    committee.suspects.push(0);
    committee.sign(b"root", 1..4, &[0]).unwrap();
    assert_eq!(committee.suspects(), [0], "it was found out a second time");
}

/// Compressed, the points with small x coordinates. Some are not on the curve, and the rest are outside G1.
fn outside_the_group() -> impl Iterator<Item = [u8; 48]> {
    (0..8).map(|x| std::array::from_fn(|i| [(0, 0x80), (47, x)].iter().find(|b| b.0 == i).map_or(0, |b| b.1)))
}

#[test]
fn a_signature_that_is_junk_is_refused() {
    let verifier = Committee::new(3, 4).combiner.verifier().clone();
    let infinity = std::array::from_fn(|i| if i == 0 { 0xc0 } else { 0 });
    for junk in [[0; 48], [0xff; 48], infinity].into_iter().chain(outside_the_group()) {
        assert!(!verifier.verify(b"root", &Signature(junk)));
    }
}

#[test]
fn shares_that_are_junk_repeated_or_from_strangers_are_ignored() {
    let infinity = std::array::from_fn(|i| if i == 0 { 0x40 } else { 0 });
    // The first byte says that these are compressed, so the rest is not read.
    let off_group = outside_the_group().map(|point| std::array::from_fn(|i| point[i % 48]));
    for junk in [[0; 96], [1; 96], [0xff; 96], infinity].into_iter().chain(off_group) {
        let Committee { combiner, secrets, .. } = Committee::new(3, 4);
        let mut shares = Shares::new(b"root");
        for member in [0, 4, 63, 64, usize::MAX] {
            shares.add(member, Share(junk));
        }
        for member in [1, 2, 2] {
            shares.add(member, secrets[member].sign(b"root"));
        }
        assert_eq!(combiner.combine(&mut shares, |_| false), None);
        assert_eq!(shares.take_forgers(), [0]);

        assert!(!shares.add(0, secrets[0].sign(b"root")));
        assert!(shares.add(3, shares.sign(&secrets[3])));
        assert!(combiner.combine(&mut shares, |_| false).is_some());
    }
}

#[test]
fn impossible_keys_and_groups_are_errors() {
    let infinity = GroupKey(std::array::from_fn(|i| if i == 0 { 0xc0 } else { 0 }));
    for key in [infinity, GroupKey([0; 96]), GroupKey([0xff; 96])] {
        assert_eq!(Verifier::new(&key).unwrap_err(), Error::InvalidKey(key));
    }
    for threshold in [0, 5] {
        let group = Group { threshold, ..deal([0; 32], 4, 3).0 };
        assert_eq!(Combiner::new(&group).unwrap_err(), Error::InvalidSize { threshold, members: 4 });
    }
}

#[test]
fn the_shares_of_all_members_give_the_signature_unless_one_is_missing_or_false() {
    for (threshold, members) in [(1, 1), (2, 4), (3, 4), (5, 13), (9, 13)] {
        let mut committee = Committee::new(threshold, members);
        let signature = committee.sign(b"root", 0..members, &[]);
        let unanimous = |present: usize, is_liar: &dyn Fn(usize) -> bool| {
            let mut shares = Shares::new(b"root");
            for (member, secret) in committee.secrets.iter().enumerate().rev().take(present) {
                shares.add(member, secret.sign(if is_liar(member) { b"lies" } else { b"root" }));
            }
            committee.combiner.combine_unanimous(&mut shares)
        };

        assert!(signature.is_some() && unanimous(members, &|_| false) == signature);
        assert_eq!(unanimous(members - 1, &|_| false), None);
        for liars in 1..=members - threshold {
            for first in 0..members {
                assert_eq!(unanimous(members, &|member| (member + first) % members < liars), None);
            }
        }
    }
}
