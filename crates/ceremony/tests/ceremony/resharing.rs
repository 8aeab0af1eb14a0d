//! New shares of an old key.

use std::collections::BTreeMap;

use anyhow::Result;
use futures_util::future::join_all;
use tess_ceremony::{Keys, Message, ReshareOrder, Rounds};
use tess_crypto::threshold::{SecretShare, deal};
use tess_crypto::{Hash, Signature};
use tess_protocol::epoch::{EpochShares, Resharing};
use tess_protocol::{Addresses, Epoch, Member, NetworkId, NodeId, Subnet, SubnetId};
use tokio::sync::mpsc;

use crate::cheats::assert_all_name;
use crate::honest::can_sign;
use crate::room::{Pigeonholes, TIMEOUT, Tamper, Tampered, id};

/// A subnet, an order for its next epoch, and what each of its next members holds.
struct Committee {
    order: ReshareOrder,
    secrets: Vec<(Keys, Option<SecretShare>)>,
}

fn member(keys: &Keys) -> Member {
    let addresses = Addresses { peer: "127.0.0.1:7000".into(), api: "127.0.0.1:7001".into() };
    Member { name: "firm".into(), voting: keys.voting.public(), link: keys.link.public(), addresses }
}

impl Committee {
    fn dealt(size: usize) -> Self {
        let faults = (size - 1) / 3;
        let ((beacon, _), (certifying, shares)) =
            (deal([1; 32], size, faults + 1), deal([2; 32], size, size - faults));
        let secrets = Vec::from_iter(shares.into_iter().map(|share| (Keys::random().unwrap(), Some(share))));
        let members = Vec::from_iter(secrets.iter().map(|(keys, _)| member(keys)));
        let present = Subnet { epoch: Epoch::FIRST, beacon, certifying, members: members.clone() };
        let order = ReshareOrder {
            network: NetworkId([7; 8]),
            subnet: SubnetId(0),
            present,
            epoch: Epoch(1),
            members,
        };
        Self { order, secrets }
    }

    fn replacing(mut self, seats: impl IntoIterator<Item = usize>) -> Self {
        for seat in seats {
            self.secrets[seat] = (Keys::random().unwrap(), None);
            self.order.members[seat] = member(&self.secrets[seat].0);
        }
        self
    }

    async fn hold(&self, tamper: Tamper<'_>) -> Vec<(NodeId, Result<(EpochShares, Resharing)>)> {
        let roster = self.order.roster(10_000).unwrap();
        let channels = roster.entries().map(|(node, _)| (node, mpsc::unbounded_channel()));
        let (slots, inboxes): (BTreeMap<_, _>, Vec<_>) =
            channels.map(|(node, (slot, inbox))| ((node, slot), inbox)).unzip();
        let take_part = async |((keys, share), inbox): (&(Keys, Option<SecretShare>), _)| {
            let me = roster.find(keys).unwrap();
            let mut post = Tampered { me, post: Pigeonholes { me, slots: &slots, inbox }, tamper };
            let mut rounds = Rounds::new(&roster, me, keys, &mut post, TIMEOUT);
            let ending = async {
                let shares = self.order.reshare(&mut rounds, share.clone()).await?;
                let result = self.order.sign_off(&mut rounds, keys, shares.membership.clone()).await?;
                Ok((shares, result))
            };
            (me, ending.await)
        };
        join_all(self.secrets.iter().zip(inboxes).map(take_part)).await
    }

    /// Holds an honest ceremony, and enters its epoch.
    async fn advance(mut self) -> Self {
        let endings = self.hold(&|_, _, message| Some(message)).await;
        let (shares, results): (Vec<_>, Vec<_>) = endings.into_iter().map(|(_, it)| it.unwrap()).unzip();
        assert!(results.iter().all(|result| *result == results[0]));
        results[0].check(&self.order.present).unwrap();

        let next = results[0].membership.clone().in_epoch(self.order.epoch);
        let (beacon, faults) = (Vec::from_iter(shares.iter().map(|it| &it.beacon)), next.faults());
        assert!(
            next.beacon.key != self.order.present.beacon.key && can_sign(&next.beacon, &beacon, faults + 1)
        );
        self.secrets.iter_mut().zip(shares).for_each(|((_, held), new)| *held = Some(new.certifying));
        (self.order.present, self.order.epoch) = (next, Epoch(self.order.epoch.0 + 1));
        self
    }

    fn shares(&self) -> Vec<SecretShare> {
        self.secrets.iter().flat_map(|(_, share)| share.clone()).collect()
    }
}

#[tokio::test]
async fn all_13_seats_change_hands_under_one_key_and_old_shares_do_not_mix_with_new() {
    let mut committee = Committee::dealt(13);
    let (key, founders) = (committee.order.present.certifying.key, committee.shares());

    for seats in [0..4, 9..13, 4..8, 8..9] {
        committee = committee.replacing(seats).advance().await;
    }
    let before_renewal = committee.shares();
    let committee = committee.advance().await;

    let (group, shares) = (&committee.order.present.certifying, committee.shares());
    assert_eq!(group.key, key);
    assert!(can_sign(group, &Vec::from_iter(&shares), 9) && !can_sign(group, &Vec::from_iter(&shares), 8));
    for old in [founders, before_renewal] {
        assert!(!can_sign(group, &Vec::from_iter(old[..5].iter().chain(&shares[5..])), 9));
    }
}

#[tokio::test]
async fn a_subnet_of_one_keeps_its_key() {
    let committee = Committee::dealt(1).advance().await;

    assert!(can_sign(&committee.order.present.certifying, &Vec::from_iter(&committee.shares()), 1));
}

#[tokio::test(start_paused = true)]
async fn a_dealer_that_reshares_another_secret_than_its_share_is_named() {
    // The library combines only the first five dealings, and this is the sixth.
    let mut committee = Committee::dealt(7).replacing([1]);
    committee.secrets[6].1 = committee.secrets[0].1.clone();

    assert_all_name(committee.hold(&|_, _, message| Some(message)).await, id(0, 6), "dealt a false share");
}

#[tokio::test(start_paused = true)]
async fn a_member_or_a_newcomer_that_falls_silent_in_any_round_is_named() {
    type IsOfRound = fn(&Message) -> bool;
    let rounds: [(&str, IsOfRound); 6] = [
        ("greeting", |it| matches!(it, Message::Present(_))),
        ("pledge", |it| matches!(it, Message::Pledge { .. })),
        ("dealing", |it| matches!(it, Message::Dealing(_))),
        ("receipt", |it| matches!(it, Message::Receipt(_))),
        ("transcript", |it| matches!(it, Message::Transcript(_))),
        ("sign-off", |it| matches!(it, Message::SignOff(_))),
    ];
    let committee = Committee::dealt(4).replacing([1]);
    for (silent, last) in
        [id(0, 1), id(0, 2)].into_iter().flat_map(|node| (0..6).map(move |last| (node, last)))
    {
        let tamper = |from, _, message| {
            (from != silent || rounds[..last].iter().any(|(_, is_its)| is_its(&message))).then_some(message)
        };
        assert_all_name(
            committee.hold(&tamper).await,
            silent,
            &format!("sent no {} in time", rounds[last].0),
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_newcomer_that_lies_in_any_round_is_named() {
    let committee = Committee::dealt(4).replacing([1]);
    for fault in
        ["sent a key that does not fit", "dealt a key of which", "sent a false receipt", "signed other keys"]
    {
        let tamper = |from, _, mut message| {
            match (&mut message, &fault[..10]) {
                _ if from != id(0, 1) => {}
                (Message::Present(key), "sent a key") => *key = Hash([3; 32]),
                (Message::Dealing([low, high]), "dealt a ke") => *high = low.clone(),
                (Message::Receipt([_, high]), "sent a fal") => {
                    high.iter_mut().take(1).for_each(|byte| *byte ^= 1)
                }
                (Message::SignOff(signature), "signed oth") => *signature = Signature([0; 64]),
                _ => {}
            }
            Some(message)
        };
        assert_all_name(committee.hold(&tamper).await, id(0, 1), fault);
    }
}

/// Bug 572. The others' clocks start while the victim still waits for everyone to turn up.
#[tokio::test(start_paused = true)]
async fn a_member_from_which_a_greeting_is_withheld_is_not_blamed() {
    let tamper = |from, to, message| {
        let is_withheld = from == id(0, 2) && (to == id(0, 1) || matches!(message, Message::Blame { .. }));
        (!is_withheld).then_some(message)
    };

    assert_all_name(Committee::dealt(4).hold(&tamper).await, id(0, 2), "sent no greeting in time");
}

#[test]
fn members_with_different_orders_cannot_meet_and_a_port_out_of_range_is_named() {
    let order = Committee::dealt(4).order;
    let fingerprint = |order: &ReshareOrder| order.roster(10_000).unwrap().fingerprint();

    assert_ne!(fingerprint(&order), fingerprint(&ReshareOrder { epoch: Epoch(2), ..order.clone() }));
    assert_ne!(
        fingerprint(&order),
        fingerprint(&ReshareOrder { network: NetworkId([8; 8]), ..order.clone() })
    );
    assert_eq!(order.roster(-1_000).unwrap().entry(id(0, 3)).unwrap().peer, "127.0.0.1:6000");
    assert!(order.roster(60_000).unwrap_err().to_string().contains("127.0.0.1:7000"));
}
