//! Rules `epoch.ordered`, `epoch.activated` and `subnet.added`.

use probe::Op::Flood;
use tess_crypto::threshold;
use tess_protocol::directory::Action;
use tess_protocol::epoch::{ACTIVATE, Activation, BadChange, Change, EpochConfig, Membership, Resharing};
use tess_protocol::{CellId, Epoch, NodeIndex, PROTOCOL_VERSION, SubnetId, TenantId, Verdict, encode};

use crate::governors::{assert_invalid, done};
use crate::net::{Net, OWNER, ask, key, replied};

impl Net {
    fn order_change(&mut self, change: Option<Change>) -> Verdict {
        self.order(TenantId::OPERATOR, Action::NextEpoch { only_on: Some(SubnetId(0)), change }, &[OWNER])
    }

    fn activate(&mut self, epoch: u32, resharing: Option<Resharing>) -> Verdict {
        let manager = CellId::manager(SubnetId(0), TenantId::OPERATOR);
        self.ask_manager(OWNER, manager, ACTIVATE, &encode(&Activation { epoch: Epoch(epoch), resharing }))
    }

    /// The present members' result for epoch 1, which they all sign after it has been altered.
    fn resharing(&self, alter: impl FnOnce(&mut Resharing)) -> Resharing {
        let (network, membership) = (self.network.id, Membership::of(&self.network.subnets[0]));
        let mut result =
            Resharing { network, subnet: SubnetId(0), epoch: Epoch(1), membership, sign_offs: Vec::new() };
        alter(&mut result);
        Resharing { sign_offs: self.identities.iter().map(|it| result.sign(&it.voting)).collect(), ..result }
    }
}

#[test]
fn an_order_cannot_change_the_seats_replace_over_f_reuse_a_key_or_go_back() {
    let mut net = Net::with_nodes(1, 4);
    let members = net.network.subnets[0].members.clone();
    let (mut two_new, mut half_new, mut twice) = (members.clone(), members.clone(), members.clone());
    for seat in 0..2 {
        [two_new[seat].voting, two_new[seat].link] = [[20, 21], [22, 23]][seat].map(|it| key(it).public());
    }
    (half_new[2].link, twice[1]) = (key(20).public(), members[0].clone());

    for (change, why) in [
        (Change::Roster(members[..3].into()), BadChange::Seats(4)),
        (Change::Roster(two_new), BadChange::TooManyReplaced(1)),
        (Change::Roster(half_new), BadChange::ReusedKey(NodeIndex(2))),
        (Change::Version(PROTOCOL_VERSION - 1), BadChange::Downgrade(PROTOCOL_VERSION)),
    ] {
        assert_eq!(net.order_change(Some(change)), Verdict::Replied(encode(&Some(why.to_string()))));
    }
    assert_invalid(net.order_change(Some(Change::Roster(twice))), "of its own");
    assert_invalid(net.activate(4, None), "not waiting");
}

/// Rule `epoch.called-off`. The last block is of the second activation, or of the first, by a maker that has not seen it called off.
#[test]
fn an_activation_that_has_waited_a_minute_is_replaced_and_the_last_block_decides() {
    for is_late in [false, true] {
        let (mut net, upgrade) = (Net::of(1), Some(Change::Version(PROTOCOL_VERSION + 1)));
        let activate = |net: &mut Net, order| {
            assert_eq!(net.order_change(upgrade.clone()), done());
            assert_eq!(net.activate(order, None), Verdict::Replied(Vec::new()));
            net.subnets[0].summary.epoch_rows.next.clone().unwrap()
        };
        let first = activate(&mut net, 1);
        net.wait(60);
        let second = activate(&mut net, 2);
        assert_eq!(net.subnets[0].summary.epoch_rows.called_off, std::slice::from_ref(&first));

        let (named, mut last) = (if is_late { first } else { second }, net.make_block(0));
        last.block.end = tess_protocol::EpochEnd::Last(named.announcement());
        let rows = net.execute(0, last).summary.epoch_rows;

        assert!(rows.next.is_none() && rows.called_off.is_empty());
        assert_eq!(net.values::<EpochConfig>(0, EpochConfig::KEY.into()), [named]);
    }
}

#[test]
fn a_roster_is_activated_only_by_its_own_result_under_all_signatures() {
    let mut net = Net::with_nodes(1, 4);
    assert_eq!(net.order_change(Some(Change::Roster(net.network.subnets[0].members.clone()))), done());
    let alterations: [fn(&mut Resharing); 6] = [
        |it| it.epoch = Epoch(2),
        |it| it.subnet = SubnetId(1),
        |it| it.network.0[0] ^= 1,
        |it| it.membership.members[0].addresses.peer = "elsewhere:1".into(),
        |it| it.membership.certifying = threshold::deal([9; 32], 4, 3).0,
        |it| it.membership.certifying.threshold = 1,
    ];
    for result in alterations.map(|alter| Some(net.resharing(alter))).into_iter().chain([None]) {
        assert_invalid(net.activate(1, result), "not the result");
    }
    let [mut short, mut forged, good] = [(); 3].map(|()| net.resharing(|_| {}));
    forged.sign_offs[2] = short.sign_offs.pop().unwrap();
    assert_invalid(net.activate(1, Some(short)), "seat 3 has not signed");
    assert_invalid(net.activate(1, Some(forged)), "seat 2 has not signed");
    assert!(net.subnets[0].summary.epoch_rows.next.is_none());

    assert_eq!(net.activate(1, Some(good.clone())), Verdict::Replied(Vec::new()));

    assert_eq!(net.subnets[0].summary.epoch_rows.next.as_ref().unwrap().membership, Some(good.membership));
}

#[test]
fn a_change_can_be_called_off_until_it_is_activated() {
    let (mut net, upgrade) = (Net::of(1), Some(Change::Version(PROTOCOL_VERSION + 1)));
    assert_eq!([net.order_change(upgrade.clone()), net.order_change(None)], [done(), done()]);
    assert_invalid(net.activate(1, None), "not waiting");

    assert_eq!(net.order_change(upgrade), done());
    assert_eq!(net.activate(3, None), Verdict::Replied(Vec::new()));

    assert_ne!(net.order_change(None), done());
    assert_eq!(net.subnets[0].summary.epoch_rows.next.as_ref().unwrap().epoch, Epoch(3));
}

/// Rule `epoch.skipped`. The backup was taken during a handover, and the subnet has made another since.
#[test]
fn a_skip_ends_the_handover_under_way_and_only_a_higher_order_begins_the_next() {
    let (mut net, upgrade) = (Net::of(1), Some(Change::Version(PROTOCOL_VERSION)));
    assert_eq!(net.order_change(upgrade.clone()), done());
    assert_eq!(net.activate(1, None), Verdict::Replied(Vec::new()));
    let (config, mut first) =
        (EpochConfig { epoch: Epoch(2), version: PROTOCOL_VERSION, membership: None }, net.make_block(0));
    (first.block.epoch, first.block.height) = (config.epoch, first.block.height.plus(100));

    let host = &mut net.subnets[0];
    host.executor.skip_to_epoch(&mut host.state, &config, first.block.height);
    host.twin = None;
    assert!(net.execute(0, first).summary.epoch_rows.next.is_none());

    let passed = Verdict::Replied(encode(&Some(BadChange::Passed.to_string())));
    assert_eq!(net.order_change(upgrade.clone()), passed);
    assert_invalid(net.activate(2, None), "not waiting");
    assert_eq!(net.order_change(upgrade), done());
    assert_eq!(net.activate(3, None), Verdict::Replied(Vec::new()));
}

#[test]
fn calls_that_bounced_just_before_their_subnet_was_added_give_their_room_back() {
    let mut net = crate::quotas::net_with_room(1, 3, 100);
    let [cell] = net.probes([0]);
    let flood = |subnet| [Flood(ask(CellId { subnet: SubnetId(subnet), ..cell }, &[], 0), 3)];
    net.send(30, cell, &flood(1));
    let mut short = net.make_block(0);
    short.block.payload.gas = 20_000;
    assert_eq!(net.execute(0, short).messages, 1, "the three answers should be left waiting");
    let add =
        Action::AddSubnet(Box::new(net.resharing(|it| (it.subnet, it.epoch) = (SubnetId(1), Epoch::FIRST))));

    assert_eq!(net.order(TenantId::OPERATOR, add, &[OWNER]), done());

    assert_eq!(net.run(cell, &flood(9)), replied(&3u32));
}
